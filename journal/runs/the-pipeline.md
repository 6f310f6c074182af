# The pipeline at 400,000 events a second

Date: 2027-01-04. Area: workers. Status: past.

## The question

Can the local stores and the workers carry Tidewater's load, and on how much machine?

## Measured

The example table, with 256 partitions. Three catalog nodes, a publisher, three movers from the log to files every 30 s, a
folder that compacts, and a collector, each a process of the `fedcat` command with a heap of 512 MB (nodes: 1 GB). Producers append
JSON events of 147 bytes on a fixed schedule, with a sync for each lane four times a second. Retention was 30 s and no age
was left behind, to spare the disk.

It is one run of five minutes. The machine has 32 cores, and other work kept its load between 43 and 71.

| Second | Produced | Unpublished | In the log | Oldest there | Manifests | Disk |
|---|---|---|---|---|---|---|
| 60 | 24,007,421 | 20,703 | 8,101,172 | 29.8 s | 0 | 4.1 GB |
| 120 | 48,009,765 | 33,594 | 7,721,094 | 29.2 s | 0 | 5.5 GB |
| 180 | 72,009,765 | 31,640 | 7,331,250 | 29.0 s | 0 | 5.8 GB |
| 240 | 96,008,593 | 28,125 | 6,836,718 | 28.1 s | 0 | 6.1 GB |
| 300 | 120,000,000 | 391 | 6,478,125 | 26.7 s | 0 | 6.4 GB |

No append ended more than 306 ms after its time. No commit was refused. A scan at the end found each of the 120,000,000 events
once. The log took in 17.6 GB, so the collector kept up too.

| Processes | Cores | Peak resident memory |
|---|---|---|
| three movers | 1.45 | 1,335 MB |
| folder | 0.54 | 460 MB |
| publisher | 0.11 | 329 MB |
| collector | 0.06 | 344 MB |
| three catalog nodes | 0.39 | 1,501 MB |
| producers | 0.68 | 1,316 MB |
| **all** | **3.2** | **5.3 GB** |

The longest that an event stayed in the log was 54 s. Early on all 16 blocks fall due together, and three movers take a while to get
through them. That staggers the blocks for good: from the first minute on, every sample, one in 20 s, showed 26 to 34 s.

## Again, with checksums and uneven lanes

Since that run, each Parquet file is read once more for its checksum. So we ran it again at 2e75693, and made the lanes uneven
(`-Dskew=2`). The busiest lane got 25,000 events a second, 32 times the quietest, and the busiest block a quarter of all. Other
work kept the machine's load between 18 and 112.

| | First run | Second run |
|---|---|---|
| events found once, of 120,000,000 | all | all |
| latest append, after its time | 306 ms | 274 ms |
| longest stay in the log | 54 s | 49 s |
| oldest in the log, in the samples from the first minute on | 26 to 34 s | 19 to 39 s |
| disk at the end | 6.4 GB | 6.4 GB |
| three movers | 1.45 cores, 1,335 MB | 1.39 cores, 1,338 MB |
| folder | 0.54 cores, 460 MB | 0.43 cores, 446 MB |
| all processes | 3.2 cores, 5.3 GB | 3.0 cores, 5.0 GB |

No commit was refused. Two single runs under different loads cannot show what the checksum costs, only that hand-offs still keep up.

## Beside heavy other work

At 7756620, on 16 cores of a machine with a load of about 100, the uneven run fell behind. An event stayed in the log for 84 s, and
the movers caught up in the third minute. At a load of 11 to 25 the longest stay was 55 s. The workers took 2.6 cores in both.

At 7ca8048, on 8 cores at a load of 100 to 129, it was 47 s, and they took 1.8 cores. No change between the two aimed at that. A machine's
load does not say how much of it falls on the cores of a run, so we take the difference for luck.

## Into the row store

With eight movers from the log to SQLite, 200,000 events a second kept up for two minutes, on 2.3 cores for the movers. The
longest stay in the log was 32 s. We did not try 400,000, nor moving those rows on to files at that rate. A day of it would be
35 billion rows, which is no job for SQLite.

## Not shown

The log was read from the page cache. With the ten minutes' retention that the promises need,
the log alone would hold some 37 GB.

```sh
./mvnw verify -Dquick -pl cli -am -Dtest=none -Dsurefire.failIfNoSpecifiedTests=false \
  -Dit.test=PipelineMeasurement -Dfailsafe.failIfNoSpecifiedTests=false
# uneven lanes: -Dskew=2
# into the row store: -Dto=rows -Drate=200000 -Dmovers=8 -Dseconds=120
```
