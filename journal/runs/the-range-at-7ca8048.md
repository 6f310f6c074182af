# The range of workloads at 7ca8048

Date: 2027-01-08. Area: catalog. Status: past.

The files in [workloads/range](../../workloads/range) go to the corners of [the format](../../workloads/FORMAT.md), to find where
the wait for a cut stops following what changed. [journal/decisions/packed-tables.md](../decisions/packed-tables.md) says what we did
about it. To repeat a row:

```
SHORT=1 harness/range reports wide
```

## Results

One run each, at commit `7ca8048`, on a machine of 32 cores with three nodes of 4. The warm-up was 10 s (30 for `added-columns` and `lanes-and-marks`) and the window
15 s, so one bad second sets the p99. **No answer was wrong, and no cut failed.** † marks a void run, whose generator was over 1 ms
late at p99. [runs.txt](data/runs.txt) has the digests, and [performance.md](speed-at-7ca8048.md) the workloads with faults or an overload.

| Workload | What | Cuts/s | p50, ms | p99, ms | p99 of the median second | Late, ms | Nodes, cores | Largest node, MiB |
|---|---|---|---|---|---|---|---|---|
| `added-columns` | 20 columns a second, added by name | 50,000 | 0.45 | **1.0** | 1.0 | 0.15 | 4.5 | 460 |
| `wide` | 10,000 columns, 2 alters a second | 20,000 | 0.36 | **1.6** | 1.5 | 0.33 | 2.7 | 473 |
| `churn` | 5,000 tables, reshuffled each second, 30% cold | 50,000 | 0.48 | **2.3** | 2.5 | 0.12 | 5.5 | 1,000 |
| `many-lanes` | 16,384 lanes | 20,000 | 0.57 | **2.3** | 1.9 | 0.20 | 4.8 | 621 |
| `wide-and-alters` | 10,000 columns, 100 alters a second | 20,000 | 0.57 | **2.5** | 2.5 | 0.46 | 4.1 | 535 |
| `troubled-movers` | 8,192 aligned movers, a tenth of which crash or stall | 50,000 | 0.43 | **3.0** | 2.4 | 0.13 | 4.7 | 590 |
| `giants-and-dwarfs` | tables of 10,000 columns or 16,384 lanes, beside 500 small ones | 50,000 | 0.48 | **3.1** | 2.5 | 0.38 | 5.4 | 835 |
| `lanes-and-alters` | 16,384 lanes, 20 alters a second, **with unique fields** | 20,000 | 0.83 | **3.6** | 3.3 | 0.25 | 5.7 | 616 |
| `aligned-tables` | 32,000 aligned movers on 1,000 tables | 50,000 | 0.43 | **4.3** | 2.3 | 0.12 | 5.0 | 660 |
| `many-tables` | 200,000 tables, picked uniformly | 50,000 | 0.55 | **6.2** | 6.2 | 0.13 | 6.0 | 4,008 |
| `lanes-and-marks` | `lanes-and-alters` by name, **at a twentieth of the rate** | 1,000 | 1.7 | **459†** | 17 | 3.50 | 2.1 | 1,398 |
| `quiet-alone` | four tables like Tidewater's | 40,000 | 0.40 | **1.4** | 1.1 | 0.13 | 4.1 | 436 |
| `quiet-beside-abusers` | those four, beside ten abusive ones | 40,000 | 0.56 | **5.3** | 4.6 | 0.14 | 5.8 | 1,137 |
| `one-shot` | 5,000 new clients a second | 50,000 | 0.40 | **1.0** | 0.9 | 0.14 | 4.4 | 443 |
| `slow-and-held` | 500 slow clients, a fifth of cuts held | 50,000 | 0.41 | **2.0** | 1.5 | 0.12 | 4.7 | 509 |
| `many-clients` | 100,000 clients, on seven nodes of 2 cores | 50,000 | 0.59 | **2.3** | 2.1 | 0.12 | 4.9 | 500 |
| `bursts` | six times the rate for 300 ms in every 5 s | 30,000 | 0.43 | **15.0** | 3.0 | 0.13 | 4.1 | 407 |
| `corrections` | 3,000 corrections and 10 alters a second | 50,000 | 0.56 | **21.4** | 12.7 | 0.13 | 5.8 | 498 |
| `wipes` | wiped disks and lost majorities, in 40 s | 50,000 | 0.63 | **2,490** | 4.1 | 0.13 | 6.3 | 1,319 |

`lanes-and-marks` ran while tests used the machine, with `FEDCAT_GENERATOR_JAVA_OPTS='-Xms8g -Xmx8g'`. The others had it to themselves.

The last six ran later, with the two fixes up to `6cba3f4`. A second run of `bursts` had a p99 of 10.4 ms. In `wipes`, cuts wait while there is no majority.
The Fleet on one machine was not run on this code. [The journal](the-whole-range.md) has it at an earlier commit.

## Cliffs that remain

- **Frequent new columns on thousands of busy lanes swell cold cuts.** Their [marks](../../docs/stores.md#added-columns) take about a byte for each lane that moved.
  In `lanes-and-marks`, 100 clients drew 306 MB/s with 1,000 cuts a second. With unique fields, twenty times as many cuts drew 513.
  So such a table needs unique fields, and we did not try its full rate by name. [The journal](../decisions/added-columns.md#chained-marks) has the sizes.
- **Abusive tables still slow quiet ones,** since they [share a collector](what-a-pause-is-made-of.md#what-is-left). The quiet tables' own cut p99 was
  5.3 ms, against 1.4 alone, and their publish lag p99 13 ms, against 8.5.
- **A machine that is slow to supply fresh memory stalls a node for 20 ms and more.** `corrections` had a p99 of 21 ms, and of
  1.4 with `--node-jvm-option=-XX:+AlwaysPreTouch`, which makes the whole first heap resident. We take `bursts` to be [the same](what-a-pause-is-made-of.md#it-was-not-all).
- **Large catalogs take much memory.** A node of `many-tables` had 4,008 MiB, against 3,390 at the earlier commit.
- **The leader [spreads a burst](../decisions/bursts-of-commits.md) of hand-offs over seconds.** The p99 of commits was 2.0 s in `troubled-movers`, 3.3 s in
  `aligned-tables`, and 5.1 s in `quiet-beside-abusers`.
- **The Fleet wants read replicas,** and generators on [machines of their own](the-fleet-on-many-machines.md). At the earlier commit it filled one machine of 32 cores.
- **A cold cut of 10,000 columns holds up its client's thread.** So the generator was up to 0.46 ms late on those tables.
- **A slow moment multiplies connections.** A client that waits 100 ms connects to a second node, and stays connected. Nodes
  that are near their limit on open files then reach it, and turn new clients away.
