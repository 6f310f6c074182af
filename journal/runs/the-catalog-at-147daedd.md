# The catalog at 147daedd, against 3e28f9b0

Date: 2027-01-08. Area: catalog. Status: past.

Each figure is **one run**, old and new in turn, on one VM with 32 cores of an AMD EPYC, over loopback. Nodes had JDK 17, G1 and the default settings.
`harness/profile` ran them. No answer was wrong, and no run was void. [The decision](../decisions/readers-and-writers-together.md) has the reasons and the earlier trials.

## The Estate

Three nodes of 4 cores with `-Xmx12g`; 12 s of warm-up and a window of 16 s. Only the new build took backups.

| | 3e28f9b0 | 147daedd | Target |
|---|--:|--:|--:|
| Cuts a second; failed | 200,049; 0 | 200,049; 0 | |
| Cut p50; p99; p99.9, ms | 71; 330; 436 | 40; **203**; 251 | p99 10, p99.9 50: missed |
| Commits saved a second | 15,409 | **35,810** | about 36,000 |
| Writes answered `overloaded` | 237,395 | 0 | |
| Publish lag p99, ms | 6,554 | **356** | 100: missed |
| The longest write, ms | 40,894 | 1,221 | |
| Requests for cuts a second, after merging | 114,035 | 144,104 | |
| Each node's cores | 3.73 to 3.89 | 3.51 to 3.59 | |
| The loops' cores; waiting for more | 1.9 to 2.3; 1.3 to 1.5 | 1.9 to 2.1; 1.5 to 1.7 | |
| The apply thread's core; waiting | 0.37; 0.50 | 0.44; 0.25 to 0.37 | |
| Applying, µs a commit | 24 | 12 | |
| Median pause, ms; share of the time | 19 to 44; 6 to 12% | 14; 4 to 6% | |

The new nodes leave 0.4 of a core idle while their loops wait, which is the price of keeping the loops off one core. Now that applying is cheaper, that rule may cost more than it gains.
No run has tested that alone. `ThreadAffinity.STARVED_ABOVE` at 1 turns it off.

## The others

| Workload | Warm-up; window, s | 3e28f9b0 | 147daedd |
|---|---|--:|--:|
| `commits.json` on nodes of 2 cores: hand-offs a second; p99, ms | 20; 8 | 53,333; 35 | 67,069; 30 |
| Its leader, µs for each | | 34 | 26 |
| `tidewater.json`: cut p50; p99; p99.9, ms | 15; 12 | 0.61; 1.72; 4.1 | 0.60; 1.73; 4.1 |
| `majority-restart.json`, with two followers down for 2.5 s: no cut for, ms; failed cuts | 0; 45 | 6,956; 408 | 3,263; 0 |

ZooKeeper saved 41,179 hand-offs a second on another such VM, an hour before, where `3e28f9b0` saved 48,750.

| `tidewater-failover.json` at 147daedd, with no failed cut | No cut for, ms | No commit for, ms | p99 back at 10 ms after, s |
|---|--:|--:|--:|
| The leader is killed for 5 s | 44 | 142 | 6.0 |
| It is frozen for 5 s | 40 | 211 | 3.0 |
| It is cut off for 5 s | 7 | 132 | 1.0 |
| A follower is killed for 5 s | 4 | 159 | 0 |
