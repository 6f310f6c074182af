# Keyed tables in stock Trino, against Flink's upserts

Date: 2027-01-08. Area: changing rows. Status: in use. Freshness reaches its target, and the scan misses it.

Nobody had read a [keyed table](keyed-tables.md) with Spark or Trino. `StockEnginesLongIT` and `AgreementLongIT` now do, with Flink too, and found no wrong answer.

## The method

```sh
bin/fedcat bench-queries upserts --trino JDK25 --minio MINIO --warm-up 20 --seconds 40          # freshness
bin/fedcat bench-queries upserts --trino JDK25 --minio MINIO --warm-up 20 --seconds 40 --flink  # scans
```

Kafka, MinIO, the catalog, the pool, the front, Trino 483, the load and Flink shared 8 cores of their own, on a busy machine. The stream has 100,000 skewed upserts a second into 30 million keys.
Flink 2.1.1 with Iceberg 1.12 upserts the same topic into a table of format 3, and commits each minute. Trino first copies the keys into that table, so it starts with no deletes. Nothing compacts it afterwards.
Iceberg 1.12 can also convert Flink's equality deletes into vectors. That may be the better peer, and was not tried.

## Figures

**Each is one run.** All 1,144 answers were right.

| Work | Median | Worst | Target |
|---|--:|--:|---|
| From Kafka's acknowledgement to Trino's answer with the upsert, under a profiler | 0.92 s | 1.51 s, also the p99 | 2 s: reached |
| Of that, one query for a key | 0.41 s | 0.92 s | |
| A scan through the front, without Flink (5 scans) | 2.1 s | 2.8 s | |
| The same beside Flink (6) | 3.0 s | 5.0 s | half of Flink's: **missed** |
| A scan of Flink's table after one commit, of 5.3 million upserts (6) | 3.2 s | 3.9 s | |
| Roofline: that table before any commit (3) | 0.78 s | 0.91 s | |

One commit is Flink's best case. A longer run was not made.

## Why the scan misses

Trino used 1.8 of the 8 cores. The folder compacts towards 128 MB, and these rows take under a byte each: in a smaller run, one file of 9 MB had 11 million. Trino gives 128 MB to one thread.
Real rows are wider, so this load is an extreme case. I had expected the vectors to be the cost.

`-Dfedcat.front.small-splits=true` has the front set `read.split.target-size` to a thirty-second of the table, and at least 4 MB, since each split loads its file's whole vector.
Its only run had 10 million keys at a load of 200. Scans took 5 to 15 s at every size from 2 to 128 MB, which shows nothing, and only Trino has read such splits. So it is off. To time it, add it to `--jvm-options`.
Flink's table had few files too, and an operator could set the same property there.

## The resolver's cache misses

While the keys were loaded, `KeyMap.find` had 3,086 of the resolver's 4,714 samples. The resolver now hashes a batch's keys, and reads their slots in one short loop, so that the misses overlap.

| | Before | After |
|---|--:|--:|
| Processor time of a round's lookups and puts for one upsert, among 30 million keys; four turns each, on a busy machine | 1.44 to 1.68 µs | 0.83 to 0.99 µs |
| From the benchmark's start until Trino shows all keys; one run each, only the first under a profiler | 136 s | 103 s |

That is still far from the 0.2 µs of two misses. The pool's heap has small pages, and huge ones were not tried. In the front, 506 of 669 samples made masks. That was before masks became incremental.

## One budget for the indexes

Each index could take half the heap. They now share that half, in `KeyMemory`. A plain counter would let a table that does not fit fill it in every round, and have the sound tables refused in turn.
So an index that is being read counts against no finished one. A refused index frees its memory. For five minutes it reads its rows again only if it can first reserve a quarter more than it was refused.
That also lets one of two tables go on, if each fits alone. A stopped publisher must now free its index. Tests had relied on a closed one keeping it, and use `standDown` for that.
