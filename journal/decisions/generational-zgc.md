# Generational ZGC

Date: 2027-01-05. Area: catalog. Status: past.

**Question.** Under the Fleet, G1 stops a node for 1 to 3% of the time, and a cut needs two or three nodes to be running. Should nodes use ZGC where the JDK has it?

**Choice.** `fedcat server` runs on generational ZGC with compact object headers, on a JDK 25 with at least four cores. Everything else stays on G1.

**Deciding number.** The time stopped fell to under 0.05%. On busy VMs that made no difference to a cut's wait that we could show.

**Status.** [Replaced by G1](g1-on-jdk-25.md). It had been kept on the strength of its pauses and of one run on a quiet machine in an independent review (a p99 of 4.0 ms against 6.5 and 7.8). [Our own run on one machine](#on-one-machine) showed no gain in the p99.

## On VMs

The Fleet on 12 nodes, in this order. All runs are void, and the hosts grew busier throughout, so only neighbours compare.

| | G1 | ZGC | ZGC | G1 | ZGC | G1, on JDK 25 |
|---|---|---|---|---|---|---|
| Cut p50, ms | 20.6 | 17.0 | 20.6 | 18.2 | 22.0 | 28.7 |
| Cut p99, ms | 81 | 64 | 98 | 97 | 124 | 132 |

The first two are a pair, and the others are of later code. A replica with a heap of 640 MiB was resident in 900 to 960 MiB, against 840 under G1.

## On one machine

Three voters of 4 cores had the Fleet's tables and writers, and half its readers. No answer was wrong, and no cut failed. † marks a void run.

| Code | Timed for | Cut p50 / p99 / p99.9, ms | Largest node, MiB |
|---|---|---|---|
| `4b3ba48` on G1† | 40 s | 2.9 / 24 / 44 | 2,304 |
| `85a4b42` on G1, [without holding entries back](../runs/earning-their-place.md), the worst of three | 40 s | 2.4 / 13 / 25 | 2,314 |
| `979ffc6` with `-XX:+UseZGC -XX:+UseCompactObjectHeaders` on JDK 25 | 660 s | 2.5 / 21 / 55 | 5,474 |

The targets of 5 and 25 ms are missed. The median second's p99 was 13 ms on ZGC, much as on G1, so the collector's pauses are not what sets it. We have no profile of this run.

## What it needed

- **The heap limiter counted young garbage.** It reported 3,226 MiB in use on a leader with about 1 GiB of live data, where it refuses new tables at 3,584. It now counts only ZGC's old generation.
  A node of 256 MiB that was offered twice its heap in tables then refused the excess, and went on serving.
- `fedcat_gc_seconds_total` counted ZGC's concurrent cycles, and now counts its pauses only.
- ZGC's heap is shared memory, so it gets huge pages only if `/sys/kernel/mm/transparent_hugepage/shmem_enabled` allows them. Our machines did not.

The tests start their nodes without `bin/fedcat`, so none of them runs on ZGC.
