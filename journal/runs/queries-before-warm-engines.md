# Queries, before engines were kept warm

Date: 2027-01-08. Area: queries. Status: past.

These runs stood in the manual up to 3e28f9b0. [Later figures](../decisions/warm-queries.md) replace them.

## A table in three stores

```sh
bin/fedcat bench-queries scans                           # about 8 minutes
bin/fedcat bench-queries scans --recent-rows 30000000    # about 25 minutes, and 20 GB of disk
bin/fedcat bench-queries s3
```

`scans` starts Kafka, PostgreSQL and a catalog. It puts 30 million rows in files, 3 million in PostgreSQL, and 3 million in 256 partitions. Meanwhile 10,000 events
a second arrive, evenly spread, about four random rows a second are corrected, and every worker runs. A second table has the same first rows, all in files. One warm engine
on four threads queries the two tables in turn, with 100 ms between queries, and every answer is compared with one computed from the cut. A time runs from before the cut to the last row.
The engine checks files and fetches uncached rows on further threads.

All of that shared one VM of 8 cores, whose speed varied by a factor of two from run to run. These are medians of 30 in milliseconds, as the range of four runs at 5895d78. The runs at 4b3ba48 had two or three samples each.

| Query | 4b3ba48, two runs | All in files | Three stores | Slowest sample | Ten times the recent rows, two runs |
|---|--:|--:|--:|--:|--:|
| One old day | 4,100 to 6,000 | 46 to 57 | 56 to 82 | 317 | 64 to 76 |
| `count(*)` | 2,500 to 4,600 | 25 to 39 | 67 to 102 | 277 | 113 to 139 |
| The last five minutes | 2,700 to 5,900 | 47 to 68 | 84 to 117 | 320 | 70 to 109 |
| A group-by | 3,000 to 7,000 | 225 to 289 | 300 to 366 | 608 | 597 to 780 |
| A key in history | 12,000 to 34,000 | 48 to 63 | 66 to 90 | 284 | 61 to 80 |
| A key in the row store | 13,000 to 33,000 | 38 to 51 | 54 to 76 | 223 | 41 to 73 |
| A key in the log | 13,000 to 31,000 | 42 to 54 | 51 to 77 | 293 | 60 to 104 |

In each of the four runs, every scan's median was within 1.5 times that of the files plus 50 ms, and every key's within 100 ms. Single queries were not. Keys and times rise with arrival here,
which lets bounds rule files out. Without a renderer, the same build took 4 to 7 s for each query. A run of 17 minutes at 235c872, past the retention, checked 3,500 answers and met the same targets.

| 30 million rows, on S3Proxy on the same VM | The local disk | S3, the first time | S3, repeated |
|---|--:|--:|--:|
| A group-by at 4b3ba48, two runs | 170, 204 | 4,997, 6,817 | 4,676, 6,701 |
| A group-by at 5895d78, two runs | 147, 222 | 303, 438 | 146, 215 |
| One old day at 5895d78 | 48, 51 | 135, 191 | 43, 54 |

Real S3 adds its latency to the first scan. Only `fedcat sql`'s engine was timed here, and not Spark or Trino.

## Planning

An engine keeps the manifests that it has decoded, in at most an eighth of its heap. Allow about 40 MB for 200,000 files, and 20 MB more for each column that queries filter on. A long-lived engine
therefore does not notice that a manifest it has read was lost since; `fedcat verify` does.

```sh
bin/fedcat bench-queries planning                        # about 5 minutes
```

It takes a cut and lists the splits of an old day, a key or the live events, 100 times a second, over 200,000 files that keep changing. In four runs at 5f8c9f3, on VMs of 8 cores, the median was 2.7 to 3.4 ms and
the p99 9.5 to 14.5 ms. A process's first query took 0.6 to 0.9 s, and its first filter on any other column also reads every manifest. [The journal](../decisions/planning-from-memory.md) has the details.

## History in local files

Each was measured twice, on 8 cores of a machine of 32: at 62e6a90 while it was calm, and at 7ca8048 while other work overloaded it.
The engines' and stores' code is the same in both.

Each engine scanned 80 million rows in 160 local Parquet files, through the catalog and by itself, turn about, with four threads.
These are the medians of seven runs, in milliseconds. Compare only within a cell.

| Through the catalog / directly | The machine's load | Group by, two columns | Every column | A filter that skips no file |
|---|---|---|---|---|
| DuckDB | 3 to 13 | 228 / 208 = 1.10 | 2,012 / 1,966 = 1.02 | 489 / 451 = 1.08 |
| | 101 to 137 | 342 / 277 = **1.23** | 2,884 / 2,750 = 1.05 | 691 / 675 = 1.02 |
| Spark | 3 to 13 | 4,119 / 4,108 = 1.00 | 6,751 / 6,895 = 0.98 | 1,205 / 1,434 = 0.84 |
| | 101 to 137 | 5,269 / 5,308 = 0.99 | 8,998 / 9,232 = 0.97 | 1,515 / 1,866 = 0.81 |
| Trino | 3 to 13 | 458 / 443 = 1.03 | 2,710 / 2,687 = 1.01 | 1,409 / 1,459 = 0.97 |
| | 101 to 137 | 960 / 839 = 1.14 | 6,161 / 5,590 = 1.10 | 2,512 / 2,576 = 0.98 |

During Trino's second turn the whole machine stood still for a while, which is probably why one scan through the catalog took 37 s.
For DuckDB the checksums are checked first and last, on all cores and not only on those four.

```sh
JAVA25_HOME=/path/to/jdk-25 ./mvnw verify -Dquick -Plong,hive -pl harness/engines -am \
  -Dfailsafe.failIfNoSpecifiedTests=false -Dit.test=HistoryScanMeasurement
```

`fedcat sql` summed a column over many files of ten rows, with four threads and a Java heap of 96 MB.

| Files | The machine's load | 1,000 | 20,000 | 60,000 | 200,000 |
|---|---|--:|--:|--:|--:|
| Peak resident memory | 7 to 10 | 228 MB | 354 MB | 379 MB | 395 MB |
| | 85 to 127 | 239 MB | 361 MB | 342 MB | 383 MB |
| Time | 7 to 10 | 2 s | 4 s | 22 s | 78 s |
| | 85 to 127 | 3 s | 8 s | 32 s | 121 s |

```sh
./mvnw verify -Dquick -pl cli -am -Dtest=none -Dsurefire.failIfNoSpecifiedTests=false \
  -Dfailsafe.failIfNoSpecifiedTests=false -Dit.test=ManyFilesMeasurement
```
