# After sleeping tables and stored masks, at 9de37461

Date: 2027-01-10. Area: testing. Status: past.

No answer was wrong in these nine runs, and none was void. Tidewater's freshness, `loadTable` and median queries are better than at 9929a886, and still miss their targets. Its slowest query and SQL's processor time are worse.
A table of 300,000 files is now served. 2,000 analysts get their answers in time, at three times the processor time that is allowed.
110,000 tables collapsed at their first start, on a host so contended that the run says little about times.

## Method

The baseline is b7e16a5d0, which is 9929a886 with only the benchmarks added. Two machines had 32 virtual cores of an AMD EPYC and 128 GiB each. They ran nothing else, though their hosts had other tenants. MinIO came from conda-forge.
Each command follows `bin/fedcat bench-queries`, and also had `--minio FILE --report FILE`. All had S3's delays, without a tail. No run was repeated or left out, and only a digest of each report was kept.
Times are in ms unless a unit is given. `company-small-team.json` was not run, for lack of time.

## Tidewater on day 1

`tidewater --s3-delays --queries 2` ran on the two commits in turn, three times each, on the first machine. No request failed. Each commit ran its own copy of the benchmark, and those differ a little.

| | b7e16a5d0 | 9de37461 | Target |
|---|---|---|---|
| Seed | 309234, 321357, 813230 | 841470, 552125, 827836 | |
| Its cores waited for the host's, s | 10, 8, 11 | 17, 16, 17 | |
| Answers checked | 106,736, 106,868, 106,824 | 107,466, 107,823, 107,727 | |
| Freshness, p50 | 1,054, 925, 1,072 | 755, 677, 675 | |
| p99 | 2,016, 1,546, 1,872 | 1,327, 1,114, 1,051 | 1,000: missed |
| `loadTable`, p50 | 75, 76, 74 | 42, 42, 45 | |
| p99 | 260, 242, 238 | 216, 177, 185 | 100: missed |
| The slowest | 443, 371, 351 | 394, 299, 345 | 1,000: reached |
| A count, p50 | 326, 251, 379 | 131, 107, 84 | 40: missed |
| The last 30 s | 371, 404, 455 | 163, 130, 117 | |
| A group-by | 469, 423, 428 | 167, 232, 159 | 160: reached once |
| An old range | 311, 269, 350 | 138, 94, 103 | 65: missed |
| One key | 459, 402, 477 | 176, 225, 136 | |
| All queries, p99 | 3,770, 3,598, 2,994 | 3,525, 6,244, 617 | |
| **The slowest query** | 4,341, 3,776, 3,573 | **3,884, 6,414**, 672 | 1,000: reached once |
| A stock engine's load and plan, p50 | 315, 277, 280 | 256, 240, 245 | |
| p99 | 1,142, 1,141, 1,106 | 673, 676, 1,042 | 1,000: reached twice |
| A batch of inserts, p50 | 329, 315, 301 | 320, 286, 293 | |
| **p99** | 1,546, 1,468, 1,403 | **1,599, 1,683, 1,768** | |
| A batch of corrections, p50 | 836, 796, 761 | 815, 752, 795 | |
| p99 | 2,176, 1,917, 3,120 | 2,698, 2,394, 3,107 | |
| Corrections saved, of 100 a second | 88, 92, 85 | 83, 83, 82 | |
| The oldest unpublished event, p99 | 1,332, 973, 945 | 1,202, 1,003, 945 | |
| The oldest event in the log, at most, s | 47, 46, 43 | 42, 41, 41 | |
| The oldest untrimmed one | 104, 104, 104 | 104, 104, 104 | |
| Trimming was behind the horizon by, at most, s | not measured | 34, 38, 44 | |
| Thousands of events that left the log, a second | 369, 555, 478 | 376, 333, 331 | |
| The producers were late by, p99 | 17, 17, 20 | 22, 14, 20 | |
| Reads from S3, for a million events | 518, 506, 539 | 365, 361, 362 | |
| Writes | 80, 84, 84 | 93, 91, 98 | |
| MB read; written | not measured | 181, 179, 173; 72, 74, 68 | |
| Dollars a month | 752, 739, 797 | 673, 702, 702 | |
| Cores of the pool | 2.82, 2.64, 2.49 | 2.41, 2.26, 2.04 | |
| Processor time of the pool and the front, s for a million events | 9.2, 8.8, 8.4 | 8.2, 7.7, 7.1 | 5: missed |
| Of the pool | 7.1, 6.6, 6.2 | 6.0, 5.7, 5.1 | |
| Of the front | 2.2, 2.2, 2.2 | 2.2, 2.0, 2.0 | |
| **Of SQL** | 5.3, 5.1, 4.8 | **7.3, 6.6, 6.4** | |
| Of the catalog | 2.8, 2.6, 2.7 | 3.2, 2.7, 2.9 | |
| Of PostgreSQL | 2.3, 2.3, 2.4 | 2.6, 2.5, 2.6 | |
| MiB of the pool | 2,856, 2,179, 2,255 | 2,262, 2,031, 2,186 | |
| Of the front | 1,253, 596, 1,696 | 1,330, 1,813, 1,804 | |
| Of SQL | 1,364, 1,337, 1,518 | 1,396, 1,313, 1,471 | |

**The headline's `untrimmed_seconds` fell from 104 to between 34 and 44 only because its meaning changed.** It was the oldest event's age, and is now the lag behind the horizon. Nothing was trimmed during any of the six measurements.

Plain DuckDB's medians for the five queries were 1.3 to 1.6, 16 to 18, 45 to 48, 11 to 13 and 37 to 39 ms.
In the two runs of 9de37461 with queries of seconds, every kind but the old range had one. The cause was not looked for.

## Single runs of 9de37461

These three ran one after another on the second machine. The baseline was not run, since [it collapses under many tables and under the history](the-baseline-and-what-the-fixes-cost-at-01f2be88.md), and lacks the analysts' benchmark.
A run that had reported was stopped if its cleaning up went on, and no JVM was left when the next began.

| Run | Seed | Took | Its cores waited for the host's | Checked; wrong | Failed |
|---|---|---|---|---|---|
| The company | 199613 | 372 s | **1,995 s** | 3,125; 0 | **1,063** |
| The history | 726375 | 259 s | 16 s | 107,827; 0 | 0 |
| The analysts | | 337 s | 15 s | 77,617; 0 | 0 |

### 110,000 tables at 4,800 events a second

`company` ran **a shortened copy** of `workloads/company-4800.json`, to end within ten minutes: 45 s of warm-up, 90 s of measurement, sweeps of 20 s, and the pool killed at 60 s for 15. Tables, rates and patience were unchanged.

**It collapsed:** 1,063 of 10,000 live tables were not fresh after 75 s, just over the tenth at which the benchmark cuts a run short. Those are all of the failures.
So it was measured for 20 s, while the pools were still starting, with no warm-up and no fault, and none of the shortened times applied. It meets no target for a cost.
The producers were on time, with a p99 of 37 ms, so the run is not void. But its cores waited 1,995 s for the host's, beside 4,476 s of work. It cannot tell whether the first start collapses on a quiet host, or what a steady state costs.

| | Result | Target |
|---|---|---|
| All live tables fresh after the first start | not after 75 s | 60 s |
| Freshness of a busy table, p50; p99 | 8,473; 13,621 | 1,000 |
| Of a quiet one | 8,450; 12,513 | 1,000 |
| Of a live one after a sleep | 8,405; 12,471 | 1,500 |
| Of an idle one | 8,718; 15,664 | 1,500 |
| Health | 108,935 healthy, 1,065 unmonitored | |
| Cores of the pools | 6.19 | 1.5 |
| Of the catalog; SQL; the front; all of fedcat | 3.14; 2.58; 0.003; 11.9 | |
| Of Kafka; MinIO; PostgreSQL; the load | 4.01; 0.57; 0.02; 4.19 | |
| Requests to S3 a second; dollars a month | 394; 3,948 | |
| Dollars for a live table; an idle one | 0.38; 0 | 0.10 if quiet; 0.001 |
| Topics that fedcat added; hand-offs | 2; 0 | 2 topics |
| Tables read whole in 20 s by SQL; by the front | 1,417; 1,387, of 10,100 | |
| A pool's most threads; sockets; GiB | 476; 361; 2.14 | 400; 300; 4 |
| The front's | 187; 132; 1.11 | the same |
| SQL's | 453; 246; 1.72 | the same |
| GiB of all of fedcat | 8.25 | |

The pools' logs had one warning, once: a table was published `without segments for now: the file store is slow`.

### 300,000 files and 1,000 dead rows

The command was `tidewater --history-files 300000 --dead-rows 1000 --queries 2`. The ratios are to the medians of day 1 above, which come from the other machine.

| | Result | Target |
|---|---|---|
| The first right answer of a front; of a SQL server | 6.2 s; 6.8 s | 15 s: reached |
| A cold count | 104 | 1,000: reached |
| Freshness, p50; p99 | 717; 1,183 | 1,000: missed |
| `loadTable`, p50; p99; the slowest | 46; 220; 410 | p99 100: missed |
| A count; a group-by; an old range, p50 | 87; 190; 95 | 40; 160; 65: missed |
| The last 30 s; one key | 142; 174 | |
| All queries, p99; the slowest | 1,953; 2,968 | 1,000: missed |
| A stock engine's load and plan, p50; p99 | 489; 1,036 | 1,000: missed |
| After the load, a `DELETE` of an old row | 5.68 s | 2 s: missed |
| The next `loadTable`; a query of its file | 947; 143 | |
| A batch of inserts; of corrections, p50 and p99 | 353 and 1,583; 803 and 3,243 | |
| Processor time of the pool and the front, s for a million events | 9.41, or 1.23 times | 5, and 1.2 times: missed |
| Of each | pool 7.2, front 2.2, SQL 6.3, catalog 2.8, PostgreSQL 3.7 | |
| Reads from S3; writes, for a million events | 452, or 1.25 times; 92, or 0.99 | 1.2 times: missed for reads |
| MB read; written | 194, or 1.08 times; 71, or 0.98 | 1.2 times: reached |
| Dollars a month; cores of the pool | 781; 2.87 | |
| The oldest untrimmed event; trimming's lag, at most | 97 s; 28 s | too short a run to tell |
| A second: events acknowledged; that left the log; trimmed | 400,027; 355,418; 110,654 | |
| The producers were late by, p99 | 28 | |
| MiB at the end | pool 1,966, SQL 1,723, front 924, catalog 816 | |

### The analysts

The command was `analysts --warm-up 180`. It answered 300 queries a second, and had 2,800 connections. **The server could use all 32 cores**, where the target gives it 16.

| | p50; p99; the slowest | Target |
|---|---|---|
| A short query | 23; 89; 665 | p99 250: reached |
| In the storm | 29; 149; 4,373 | p99 1,000: reached |
| After the kill | 25; 130; 4,261 | |
| In the warm-up | 27; 126; 5,735 | |
| From connecting to a first answer, in the storm | 38; 145; 4,232 | p99 1,000: reached |
| In the warm-up | 43; **2,154**; 5,494 | missed, though the benchmark holds only the storm to it |
| An export; a heavy query, p50 | 1,679; 6,208 | |
| The load's own lateness | 0.2; 3.4; 20 | |

A short query took **33.2 ms of processor time**, and 2.17 in plain DuckDB, so the target of 10.2 is missed. SQL used 9.96 cores, the catalog 1.66 and the pool 0.30.
The server had at most 11.1 GiB with its runners, for a target of 12. It had at most 40 runners, and started 65.
