# Tidewater: 515b3763 against 3e28f9b0

Date: 2027-01-08. Area: queries. Status: past.

The last release, 3e28f9b0 ("old"), collapses under the whole scenario: most calls of `loadTable` time out, and SQL answers after a
minute. 515b3763 ("new") carries it, and no request failed. It met the target for freshness in all three runs, and those for
`loadTable` and for processor time in two. It missed the target of each of the five queries in every run.

## Method

One virtual machine with 32 cores (AMD EPYC), 128 GiB and JDK 17 ran everything: the load, Kafka, PostgreSQL, MinIO, three catalog
nodes, one pool, the front and the SQL server. The two commits ran in turn, old first, three times each, with a new seed each time.
The harness was always that of 515b3763. With the checkouts in `old/` and `new/`, run this in each:

```sh
bin/fedcat --version
[ -x /tmp/minio/bin/minio ] || micromamba create -q -y -p /tmp/minio -c conda-forge minio-server
timeout --foreground -k 5 245 ../new/bin/fedcat bench-queries tidewater --fedcat "$PWD/bin/fedcat" \
  --minio /tmp/minio/bin/minio --warm-up 30 --seconds 40 --queries 5
```

Each second, the load offers 400,000 JSON events, 10,000 inserts, 100 corrections, 1,000 calls of `loadTable`, 5 queries and 2 probes of
freshness. S3 has no added delays. The warm-up and the measurement are shorter than the defaults of 45 and 60 s.

| | Old 1 | New 1 | Old 2 | New 2 | Old 3 | New 3 |
|---|---|---|---|---|---|---|
| Seed | unknown | 324281 | 900072 | 977755 | 371640 | 441670 |
| Time limit, s | 170 | 170 | 245 | 170 | 245 | 170 |
| Wall time, with the clean-up, s | 179 | 142 | 187 | 150 | 171 | 132 |
| Processor time of the machine, s | 3,780 | 1,787 | 3,978 | 1,831 | 3,716 | 1,792 |
| Its cores waited for the host's, s | 71.3 | 2.6 | 103.6 | 1.5 | 10.6 | 1.5 |

**Old 1 has no figures.** Its limit, which was chosen too short, ended it while it prepared the files for plain DuckDB. Its last requests
had ended about 62 s after the load, as in Old 2 (67 s) and Old 3 (54 s). No run left a process behind.

The host was quiet in the new runs, where the waits were under 0.2% of the processor time. They were 1.9% and 2.6% in Old 1 and Old 2,
and 0.3% in Old 3, which collapsed all the same.

## Times

Each cell has the median, p95, p99 and maximum. **The old columns are in seconds, and the new ones in milliseconds.**

| | Old 2, s | Old 3, s | New 1, ms | New 2, ms | New 3, ms |
|---|---|---|---|---|---|
| `loadTable` (target: p99 of 50 ms) | 60.0, 60.0, 60.1, 60.1 | 60.0, 60.0, 60.1, 60.2 | 2.7, 29.0, 44.9, 78.0 | 2.7, 32.0, **50.3**, 103.6 | 2.8, 30.4, 45.1, 65.9 |
| Freshness (target: p99 of 1 s) | 66.4, 99.6, 101.1, 101.1 | 60.7, 89.0, 90.8, 90.8 | 376, 543, 755, 755 | 426, 699, 982, 982 | 410, 582, 797, 797 |
| A count | 64.4, 66.2, 83.6, 83.6 | 57.1, 60.9, 64.8, 64.8 | 56, 96, 157, 157 | 49, 103, 345, 345 | 46, 62, 538, 538 |
| The last 30 s | 64.8, 72.4, 72.7, 72.7 | 57.5, 61.0, 61.8, 61.8 | 94, 162, 565, 565 | 88, 158, 213, 213 | 84, 225, 535, 535 |
| A group-by | 65.5, 70.9, 74.6, 74.6 | 57.0, 66.1, 68.3, 68.3 | 109, 241, 390, 390 | 100, 220, 266, 266 | 97, 144, 408, 408 |
| An old range | 64.3, 66.9, 71.2, 71.2 | 56.7, 61.0, 65.4, 65.4 | 72, 146, 219, 219 | 62, 102, 182, 182 | 68, 125, 139, 139 |
| One random key | 64.6, 66.5, 73.3, 73.3 | 57.6, 60.8, 61.2, 61.2 | 86, 131, 194, 194 | 80, 128, 185, 185 | 82, 126, 223, 223 |
| A batch of inserts | 0.127, 0.247, 0.339, 0.339 | 0.111, 0.230, 0.262, 0.262 | 85, 164, 202, 202 | 86, 180, 220, 220 | 84, 170, 184, 184 |
| A batch of corrections | 0.305, 0.382, 0.419, 0.419 | 0.254, 0.311, 0.314, 0.314 | 198, 247, 267, 267 | 186, 226, 239, 239 | 203, 231, 329, 329 |
| The producers' lateness (target: p99 of 100 ms) | 0.004, 0.250, 0.627, 1.677 | 0.002, 0.054, 0.164, 0.395 | 1.7, 4.2, 17.2, 135.5 | 1.8, 4.8, 20.8, 120.1 | 1.9, 4.3, 16.1, 56.0 |

The old times of `loadTable` are the harness's timeout, so they are lower bounds. The old times of queries are of the answered ones only.
A run has 80 samples of freshness and 40 of each query, so their p99 is their maximum.

Plain DuckDB ran afterwards on the idle machine, on as many rows. The target of a query is 1.5 times DuckDB's time plus 50 ms, for both the
median and p95. These are DuckDB's median and p95 in milliseconds:

| | Old 2 | Old 3 | New 1 | New 2 | New 3 |
|---|---|---|---|---|---|
| A count | 1.2, 1.8 | 1.3, 1.6 | 1.3, 1.6 | 1.2, 1.6 | 1.3, 1.6 |
| The last 30 s | 15.2, 22.6 | 14.8, 21.4 | 15.3, 21.2 | 14.6, 22.6 | 15.7, 22.6 |
| A group-by | 32.0, 40.2 | 32.3, 40.9 | 33.4, 48.6 | 32.5, 42.8 | 35.4, 47.1 |
| An old range | 9.2, 14.0 | 10.4, 17.5 | 9.7, 18.7 | 9.7, 15.7 | 10.0, 18.1 |
| One random key | 30.3, 36.1 | 28.3, 34.0 | 31.7, 41.4 | 29.8, 40.2 | 31.8, 40.9 |

The new medians were within their targets in 7 of 15 cases, and p95 in none.

## Counts

| | Old 2 | Old 3 | New 1 | New 2 | New 3 |
|---|---|---|---|---|---|
| Events acknowledged, a second | 399,773 | 399,914 | 399,953 | 400,001 | 400,114 |
| Events that left the log, a second | 288,084 | 300,207 | 422,880 | 493,665 | 468,580 |
| The oldest event in the log, median and maximum, s | 49.0, 57.4 | 46.9, 55.1 | 29.0, 39.0 | 28.3, 39.0 | 27.6, 38.6 |
| Rows that entered the row store, a second | 10,003 | 10,001 | 10,001 | 10,001 | 10,000 |
| Corrections saved, a second | 100 | 100 | 100 | 100 | 100 |
| Failed calls of `loadTable`, of 40,000 | 27,514 | 22,946 | 0 | 0 | 0 |
| Answered queries, of 200 | 111 | 119 | 200 | 200 | 200 |
| Answers checked, with the warm-up | 17,205 | 21,783 | 72,166 | 72,415 | 72,176 |
| Wrong answers | 0 | 0 | 0 | 0 | 0 |

The old calls of `loadTable` failed by timeout, and the old queries with "too many queries are running".

## Processor time and memory

Each cell has the seconds for a million events, and in brackets the MiB at the end of the measurement.

| | Old 2 | Old 3 | New 1 | New 2 | New 3 |
|---|---|---|---|---|---|
| The pool and the front (target: 8) | 23.8 | 23.7 | 7.1 | **8.6** | 7.7 |
| The pool | 13.6 (2,940) | 12.7 (2,650) | 4.8 (3,085) | 6.0 (2,024) | 5.2 (2,981) |
| The front | 10.2 (2,802) | 11.0 (2,723) | 2.4 (1,255) | 2.6 (1,485) | 2.5 (1,234) |
| The SQL server | 25.3 (5,315) | 27.5 (5,620) | 13.0 (5,057) | 13.0 (5,143) | 13.0 (5,005) |
| The catalog | 1.8 (675) | 1.6 (683) | 2.6 (703) | 2.6 (712) | 2.6 (687) |
| Kafka | 4.0 (1,348) | 3.8 (1,348) | 2.5 (1,300) | 2.5 (1,345) | 2.6 (1,344) |
| PostgreSQL | 2.5 (421) | 2.7 (508) | 6.0 (746) | 5.9 (742) | 6.2 (743) |
| MinIO | 0.8 (325) | 0.9 (370) | 1.5 (403) | 1.6 (392) | 1.6 (406) |
| The load | 7.1 (5,976) | 6.2 (5,844) | 5.8 (3,929) | 5.9 (4,462) | 6.2 (4,164) |

PostgreSQL, MinIO and the catalog cost more under the new commit. The two sides did not do the same work, since the old one answered few
requests in the window and moved fewer events. No profile was taken, so these runs do not show the cause.
