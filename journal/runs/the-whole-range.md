# The whole range

Date: 2027-01-05. Area: catalog. Status: past.

This is the last time that we ran every workload of the range, at commit `7756620`. That was before [cheaper pauses](what-a-pause-is-made-of.md) and
[chained marks](../decisions/added-columns.md#chained-marks), so all columns were added with unique fields. [docs/workloads.md](the-range-at-7ca8048.md) has those that were run again on later code.

One run each, on machines of 32 cores with three nodes of 4, with a warm-up of 10 s and a window of 15 s. No answer was wrong, and no cut failed.
† marks a void run. During the runs marked ‡ the machine's host was busy. `git show 7ca8048:docs/performance/runs.txt` has the digests.

| Workload | What | Cuts/s | p50, ms | p99, ms | p99 of the median second | Late, ms | Nodes, cores | Largest node, MiB |
|---|---|---|---|---|---|---|---|---|
| `one-shot` | 5,000 new clients a second | 50,000 | 0.66 | **1.8** | 1.7 | 0.19 | 5.3 | 407 |
| `added-columns` | 20 added columns a second | 50,000 | 0.59 | **1.8** | 1.7 | 0.17 | 5.0 | 416 |
| `many-clients` | 100,000 clients, on seven nodes of 2 cores | 50,000 | 0.96 | **3.3** | 3.2 | 0.17 | 6.2 | 469 |
| `slow-and-held`‡ | 500 slow clients, a fifth of cuts held | 50,000 | 0.73 | **3.4** | 3.2 | 0.17 | 5.8 | 498 |
| `corrections` | 3,000 corrections and 10 alters a second | 50,000 | 0.93 | **4.0** | 4.1 | 0.19 | 6.6 | 479 |
| `churn` | 5,000 tables, reshuffled each second, 30% cold | 50,000 | 0.84 | **4.6** | 4.4 | 0.18 | 6.4 | 729 |
| `bursts` | six times the rate for 300 ms in every 5 s | 30,000 | 0.76 | **4.7** | 2.0 | 0.23 | 5.3 | 403 |
| `wide`‡ | 10,000 columns, 2 alters a second | 20,000 | 0.63 | **4.9** | 3.8 | 0.73 | 4.1 | 459 |
| `many-lanes` | 16,384 lanes | 20,000 | 1.1 | **4.9** | 4.6 | 0.26 | 6.1 | 583 |
| `giants-and-dwarfs` | tables of 10,000 columns or 16,384 lanes, beside 500 small ones | 50,000 | 1.1 | **5.6** | 5.6 | 0.73 | 6.4 | 819 |
| `troubled-movers` | 8,192 aligned movers, a tenth of which crash or stall | 50,000 | 0.79 | **5.6** | 4.0 | 0.18 | 6.0 | 541 |
| `wide-and-alters`‡ | 10,000 columns, 100 alters a second | 20,000 | 0.85 | **5.7** | 5.0 | 0.73 | 4.9 | 511 |
| `aligned-tables` | 32,000 aligned movers on 1,000 tables | 50,000 | 0.83 | **8.4** | 5.2 | 0.25 | 6.2 | 617 |
| `many-tables` | 200,000 tables, picked uniformly | 50,000 | 0.95 | **8.4** | 7.9 | 0.18 | 6.9 | 3,390 |
| `lanes-and-alters`‡ | 16,384 lanes, 20 alters a second | 20,000 | 1.3 | **12.2** | 11.4 | 0.30 | 6.5 | 584 |
| `quiet-alone`‡ | four tables like Tidewater's | 40,000 | 0.69 | **4.0** | 3.2 | 0.21 | 5.1 | 420 |
| | a second run | 40,000 | 0.58 | **1.7** | 1.7 | 0.17 | 5.0 | 425 |
| `quiet-beside-abusers`‡ | those four, beside ten abusive ones | 40,000 | 1.3 | **21.1** | 21.0 | 0.81 | 6.3 | 923 |
| | a second run | 40,000 | 0.80 | **6.1** | 6.0 | 0.21 | 6.1 | 1,113 |
| `wipes` | wiped disks and lost majorities, in 40 s | 50,000 | 1.4 | **2,736** | 6.8 | 0.24 | 7.4 | 1,066 |
| `fleet.json` | 100,000 tables, 20,000 clients, 10,000 commits/s | 250,000 | 54 | 328† | 239 | 6.3 | 10.8 | 3,897 |

In `wipes` the longest wait was 118 ms with a wiped follower, and 291 with a wiped leader. There was no cut for 2.0 s when a majority was frozen
for two, and for 2.7 s when it was killed for one. In `slow-and-held` the nodes refused 10,210 calls, which we take to be those of clients that did not read.
