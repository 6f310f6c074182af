# What the workers could do before records were decoded once

Date: 2027-01-08. Area: workers. Status: past.

## A pool

One pool had 4 cores and a heap of 2 GiB, on a VM of 8 cores that also ran the catalog and the producers. Each table got 100 events a second in a local log of four lanes,
and had the policy `leave: 0s, every: 30s`. Each line is one run of `fb314f3`, or of the change that became it, and every row was checked afterwards.

| Tables | Minutes | Longest stay in a log | Wait to be published, p99 | Peak memory | Rows |
|---|--:|--:|--:|--:|--:|
| 1,000, into files | 15 | 29.2 s | 0.3 s; 0.8 in the first minute | 1.4 GB | 90,083,495 |
| the same, beside 100 tables whose logs hang | 4 | 30.0 s | 0.3 s; 1.1 in the first minute | 1.1 GB | 24,080,513 |
| 500, through SQLite into files | 4 | 29.5 s | 0.1 s | 1.2 GB | 12,084,081 |
| 1,000, through SQLite into files | 4 | **113 s** | 0.6 s; 2.4 in the first minute | 2.0 GB | 24,101,143 |

So allow a core for 250 such tables, or for 125 whose rows pass through a row store. [The journal](../decisions/worker-pools.md#measurements) has the earlier runs.

```sh
taskset -c 4-7 ./mvnw verify -Dquick -pl cli -am -Dtest=none -Dsurefire.failIfNoSpecifiedTests=false \
  -Dfailsafe.failIfNoSpecifiedTests=false -Dit.test=PoolMeasurement     # or add -Dhung=100, or -Dto=rows -Dtables=500
```

## One large table

Events of 147 bytes went into 256 partitions of the local log, with hand-offs every 30 s. A run keeps up if no event stays in
the log for a minute. In the runs into files, the busiest lane got 32 times as much as the quietest. Each ran on 8 cores of a
machine of 32, beside builds, torture and other measurements. The workers' and stores' code is the same in all three commits.

| Run | Commit | The machine's load | Longest stay in the log | All workers | Events found exactly once |
|---|---|---|---|---|---|
| 400,000 a second into files, 3 movers, 5 minutes | 7ca8048 | 100 to 129 | 47 s | 1.8 cores, 2.4 GB | all 120,000,000 |
| the same | 14f43b5 | 25, falling to 3 | 42 s | 1.5 cores, 2.4 GB | all 120,000,000 |
| 200,000 a second into SQLite, 8 movers, 2 minutes | c7c0dd5 | 7, rising to 113 | 34 s | 2.0 cores, 3.7 GB | all 24,000,000 |

An [earlier run](the-pipeline.md#beside-heavy-other-work) at a load of about 100 fell behind for two minutes, and nothing has been changed to prevent that.
The longest stay comes at the start, when all blocks fall due together. So allow a mover's thread for each 100,000 events a second
into files, and for each 25,000 into SQLite. We did not try 400,000 into SQLite. Retention was 30 s, to spare the disk, and the log
was read from the page cache. [The journal](the-pipeline.md) has the set-up.

```sh
./mvnw verify -Dquick -pl cli -am -Dtest=none -Dsurefire.failIfNoSpecifiedTests=false \
  -Dfailsafe.failIfNoSpecifiedTests=false -Dit.test=PipelineMeasurement -Dskew=2
# into SQLite, in place of -Dskew=2: -Dto=rows -Drate=200000 -Dmovers=8 -Dseconds=120
```
