# Faults under the whole Estate

Date: 2027-01-08. Area: catalog. Status: open. No cut failed, but the targets for commits' gaps, the p99 and restarts are missed.

`estate-faults.json` at ba963e03, as two runs of four faults each, with backups. Nodes had 4 cores and heaps of 12 GiB, on an EPYC of 32 cores with JDK 17. Each ran once.
The first is void: its generator sent 1.3 ms late, and its machine waited 209 s for its host's processors.

| Fault | No cut of the hottest table, ms | No commit, ms | Afterwards |
|---|--:|--:|---|
| Kill the leader | 56 | 459 | It served 9 s after its restart |
| Kill a follower | 6 | 305 | 10.5 s |
| Freeze the leader | 216 | **1,075** | A second election followed the thaw |
| Freeze a follower | 23 | 285 | |
| Cut off the leader | 87 | 673 | |
| Cut off a follower | 32 | 426 | |
| Empty the leader | 80 | 323 | Cleared 9 s after the fault |
| Empty a follower | 27 | **2,701** | Cleared after 9 s |

Of 27 million timed cuts none failed, and no answer was wrong. The longest waited 2.3 s. The runs saved 34,400 and 33,400 commits a second, and the longest write waited 3.7 s.
The lines of progress did show failed cuts in three sampled seconds: 6, 17,896 and 61. Those are printed before late answers are in, and the final reports count none.

**The p99 never came back to 10 ms,** since it was 37 to 170 ms before the first fault. Overall it was 872 and 553 ms. Three nodes use ten of their twelve cores, so two cannot carry this load.

The gap of 2.7 s came 15 s after the leader had been emptied. That voter was cleared, but by [earlier runs](../decisions/flat-claims-and-bounds.md) it needs about 20 s to have applied everything, and a commit needs two voters that have.

## A million writers

The same machine ran `million-writers.json` for 45 s, on nodes of 8 cores with default options. It saved 72,600 commits a second, and was void.
Its one generator was full: the collector took 2.9 of its 8 cores, and its loops waited for 7.8. The nodes' apply threads ran for two thirds of the time.
Pauses of up to 746 ms came with four elections. See [what it cost the writers](../bugs/catalog/a-busy-catalog-cost-writers-their-claims.md).
