# A killed pool at 400,000 events a second, and a survey

Date: 2027-01-08. Area: queries. Status: past.

## A killed pool: 43dee6c6 against a645135f

One VM with 32 cores of an AMD EPYC and JDK 17 ran everything. The builds ran in turn, a645135f ("old") first, under the new one's harness:

```sh
../new/bin/fedcat bench-queries tidewater --fedcat "$PWD/bin/fedcat" --minio /path/to/minio \
  --warm-up 40 --seconds 32 --queries 5 --pools 2 --fault kill-pool
```

The pool that publishes is killed 8 s into the window, and started again at once. No request failed, and none of 448,671 answers was wrong.

| | Old 1 | New 1 | Old 2 | New 2 | Old 3 | New 3 |
|---|--:|--:|--:|--:|--:|--:|
| Seed | 847120 | 862960 | 942344 | 773084 | 969158 | 249288 |
| The machine's processor time, s | 2,531 | 1,771 | 2,219 | 1,759 | 2,202 | 1,898 |
| Its cores waited for the host's, s | **238** | 89 | 36 | 7 | **219** | 19 |
| The producers' lateness, p99 ms | **81,312** | 40 | 572 | 25 | **9,147** | 74 |
| New events were hidden for, s (target: 3) | 20.5 | **1.5** | 6.0 | **1.4** | 14.2 | **2.6** |
| `loadTable`, p99 ms | 5,459 | 46 | 114 | 42 | 423 | 47 |
| The same from 15 s after the kill (target: 50) | 2,360 | 32 | 95 | 54 | 587 | 31 |
| Freshness from then on, p99 ms (target: 1,000) | 16,514 | 540 | 1,617 | 570 | 8,701 | 534 |
| The last single request over its target, s after the kill, of 24 | 23.7 | 22.5 | 22.3 | 21.5 | 24.0 | 14.3 |
| The pools and the front, s for a million events | 12.4 | 14.3 | 16.4 | 14.0 | 15.0 | 15.5 |
| The SQL server, the same | 20.3 | 9.4 | 18.0 | 9.4 | 18.8 | 10.4 |

The 3 s are reached in all three new runs. From 15 s on, freshness was within its target in all three, and `loadTable` in two. That window has only 9 s.

**Old 1 and Old 3 had a starved host and late producers, so they say little.** The second pair is the fairest, and even there the old run's producers were late.
In Old 2 the takeover itself hid events for 1.7 s, and the 6 s came 8 to 10 s later, as in [the earlier runs](../decisions/a-heavy-table-changes-hands.md#the-stall-of-6-s).

Two pools, of which one starts cold within the window, cost about twice the processor time of [one warm pool](tidewater-against-3e28f9b0.md). No run separates the second pool's cost from the restart's.
