# Flat claims and bounds, and a quiet catch-up

Date: 2027-01-08. Area: catalog. Status: in use. The targets for restarts, and 5 µs and 2 kB for a commit, are missed.

## The problem

Under the Estate a killed voter served after 19 s and an emptied one after 26, against targets of 4 and 15. [The last runs](../runs/a-million-tables.md) blamed a cold JVM, without a profile.
We took one of a645135f, with 200,000 tables, 36,000 commits and 100,000 cuts a second on a Xeon. The voter loaded in 2.7 s and served after 14.2. Meanwhile its four cores went to:

| Thread | Cores |
|---|--:|
| Applying, which waited for another 0.15 to 0.4 | 0.4 to 0.8 |
| The optimising compiler | 0.6 to 1.2 |
| The collector, in pauses of 50 to 170 ms | 0.4 to 0.9 |
| **The monitor's first look at every table,** for six seconds | 0.4 to 0.8 |
| Event loops, turning 6,000 clients away | 0.3 to 0.75 |

Claims were a third of the load, and tables that had changed since their layer a fifth.

## The roofline

A voter that starts B commits behind, and applies R a second, needs B / (R - 36,000) seconds. B is the snapshot's age of up to 7 s, the outage and the load, so 200,000 to 400,000.
At 10 µs a commit that is 3 to 6 s after the load, and at the floor of 2.4 µs about 1. So 4 s in all needs a load of 2 s **and** under 5 µs in a cold JVM.

## What we built

1. **`ClaimTree`.** Tokens count upwards, so they index a tree directly. Expiries are arrays of numbers in it, and each branch has a lower bound of its own, which replaces the tree of looks. A table's only claim needs no index of lanes.
2. **`PublishedTable`.** A lone publish to a log keeps the new bounds beside the table as it was. It leaves five objects, where it left ten. A packed table stays packed: its cold cut is its bytes around the new bounds,
   and a snapshot writes only those bounds. We had feared a second copy of the rules. A publish's rule turned out to be a function of the log's bounds alone, so both paths call it.
3. **Slabs.** A large snapshot's tables are loaded into arrays of 16 MiB, which G1 never copies. The sweep moves them out again, within a quarter of an hour for a million, so that one table cannot keep a slab.
4. **A quiet catch-up.** The port stays closed while the voter is behind, for a time that grows with the catalog. The monitor works a fifth of the time, and a hundredth while the voter is behind.

## Gains

`FleetCost 200000`, old and new side by side on four cores of a crowded host. One run of seven rounds, after one to warm up.

| Work | Changed by | a645135f | Now |
|---|---|--:|--:|
| A renewal | 1 alone | 0.80 to 1.04 µs, 566 bytes | 0.17 to 0.39 µs, 150 bytes |
| A commit of the Fleet's mix | 1 and 2 | 6.2 to 8.5 µs, 4.2 kB | 5.5 to 7.3 µs, 3.7 kB |

Those renewals are of neighbouring tokens, which suits the tree best. Pauses for each commit did not differ beyond the noise. A third of that mix are hand-offs, which must first build the table again, so they pay back part of the gain.

A sole voter loaded the Estate's million tables on four cores, without a record of its classes, in 9.4, 8.4 and 8.2 s before, and 6.4, 7.7 and 6.7 s after, in turn.
That snapshot has no `PublishedTable`, so the gain is of 1 and 3. A restart of a million under load was not run.

`estate-restarts.json` with its faults at 2 and 21 s, `--warmup 8 --duration 45 --backups --node-cores 4`, heaps of 12 GiB, JDK 17, on an EPYC of 32 cores. Three runs each, in turn, with all four changes; 3 and 4 were not timed apart there.
Our time limit ended the first run of each before its report. No answer was wrong.

| | a645135f | Now |
|---|--:|--:|
| A killed voter has loaded, s | 4.6, 3.6, 4.4 | 3.3, 3.4, 3.6 |
| It serves, s | unfinished, 21.4, 24.9 | 16.2, 13.2, 12.3 |
| An emptied voter is cleared, s | unfinished, 7.9, 9.2 | 8.5, 7.0, 8.2 |
| It serves, s | unfinished, 23.9, 19.3 | 22.1, 18.5, 19.7 |
| Commits a second | 29,546 and 27,243 | 34,900 and 34,457 |
| Their p99, ms | 3,375 and 7,340 | 455 and 420 |
| Failed cuts | 0 and 17,656 | 0 and 0 |

The last three rows differ mostly because the old voter was still catching up when the second fault came. The cuts' p99 was 700 to 2,500 ms in all runs.

`fedcat torture --idle-tables 60000 --seconds 60 --seed 3` found no violation in 7 faults. `ReleasedRulesTest` gives the released digests through the new forms.
`harness/promises/local.py --seed 5 --seconds 90 --idle-tables 25000 --replicas 0` passed, with 51,673 calls and 38 faults. A first try with a replica ended before any fault, since its ballast and 20,000 idle tables were `over_budget`.

`commits.json` on nodes of 2 cores, in turn on a shared host, 6 s each: `3e28f9b0` saved 19,068, 16,978 and 41,330 hand-offs a second, and this code 40,837 and 47,205 after a first run that our time limit ended.
All were void, since the generator sent late, and the host's load differed. The last pair is the fairest, so twice the release is still missed. That workload has no publishes.
`million-writers.json` and `estate-million.json` have still not been run. Making their tables takes four minutes, and the generator took 23 GB.

## Not built

| Way | Why not |
|---|---|
| One draft for each entry | By the allocation profile it would save the trie's upper branches and some wrappers, about 1 kB of the 3.7, and little time: look-ups and history are the larger parts. |
| Tables in a tree by id | It would spare a commit a leaf and a branch, and cost every cut two more misses. The Estate has six cuts for each commit. |
| A snapshot every 2.5 s | By the formula it gains 1 to 2 s. It would take another tenth of a core from nodes that have none to spare. |
| Serving as a read replica while catching up | It is the only way that we see to 4 s at any size. It is a second way to serve in each voter, with its own faults to test. |

## Wrong guesses

- We expected about 7 s once the cores were free. The catch-up still takes 9 to 13 s, and we have no profile of the new one. Pauses are 6 to 10% of it.
- An emptied voter has no entry yet when it starts, so it does not count as behind, and opens its port at once. It gained little.
- Sharing the rule's function was not enough. Keyed tables added a rule to the general path at the same time, and for five minutes the short path passed it over. `PublishedTable.of` must decline a table whose publishes depend on more than the log.
- The first cold cut from a `PublishedTable` built a packed table for each reader. A test that compares instances found that, and it now writes straight into the reply.
