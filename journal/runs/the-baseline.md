# The baseline

Date: 2027-01-04. Area: catalog. Status: past.

## The problem

Tuning needs a fixed point to be measured from, and rivals that were given a fair chance.

## The choice

The baseline is commit `a4ee56a1ffacdbc7f4445ce7a134ea9f7a5d4757`. It holds the whole main job and the benchmark, and
nothing in it was tuned. [docs/performance.md](speed-at-7ca8048.md) had all 57 runs, at commit `2e6db34`. These are their medians, measured on one
quiet 32-core machine; † means that two or three of the three runs were void.

| | fedcat | etcd | ZooKeeper | No consensus |
|---|---|---|---|---|
| Tidewater, cut p99 in ms | 2.8 | 33 | 7.0† | 0.97 |
| Cold, cut p99 in ms | 10.0 | 37† | 27† | 1.2 |
| Capacity on nodes of 2 cores, cuts/s | 65,000 | 12,500 | 46,000 | 154,000 |
| Hand-offs/s on nodes of 2 cores | 13,500† | 13,000† | 42,700 | |

## What it says

- Commits are the weakest part. Earlier research had one Raft group at 180,000 entries/s, but whole commits, from JSON to
  history, reached 13,500 on these small nodes.
- HTTP/1.1 alone limits capacity. With no consensus at all, the same client and transport served only 2.4 times as much.
- The peers' capacity agrees with our earlier research, which used 24 connections: 13,000 to 16,000 for etcd, and 39,000 to
  55,000 for ZooKeeper. Our first try here gave ZooKeeper 13,600. Changes to its settings and to the generator, and a second try for
  each rate, tripled that, so stopping early would have flattered us.

## What is weak in it

- 24 of the 57 runs are void. The generator is late when ZooKeeper's client runs its 4,600 threads, and in some runs with
  bursts or faults. We kept the limit of 1 ms, and marked the runs.
- The windows are 3 to 57 s. Rehearsing the decoder did not wholly cure the cold workload: one of fedcat's three runs is void.
- Each system's settings were chosen from a few runs at most.
