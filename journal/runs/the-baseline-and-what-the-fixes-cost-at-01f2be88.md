# The baseline, and what the fixes cost at 01f2be88

Date: 2027-01-10. Area: testing. Status: past.

No answer was wrong in any of these nine runs. 9929a886 serves a small team, at a high price, and collapses under a company and under 100 days of history.
The fixes up to 01f2be88 nearly double PostgreSQL's processor time, and add about 2% to S3's bill.

The baseline is 33f324b17, which is [9929a886 with only the benchmarks added](many-tables-and-a-history-at-9929a886.md#the-build).
The machines had 32 virtual cores of an AMD EPYC, 128 GiB and JDK 17, and ran nothing else, though their hosts had other tenants. MinIO came from conda-forge.
Each command below follows `bin/fedcat bench-queries`, and also had `--minio FILE --report FILE`. Only a digest of each report was kept. Times are in ms unless a unit is given.

## The baseline, one run each

The three ran one after another on one machine. Nothing was repeated, and no other commit was measured.

| Command | Seed | Took | Its cores waited for the host's | Checked; wrong | Failed | Void |
|---|---|---|---|---|---|---|
| `company workloads/company-small-team.json` | 228773 | 201 s | **419 s** | 519; 0 | 0 | no |
| `company workloads/company.json` | 559554 | 324 s, stopped once it had reported | 164 s | 5,628; 0 | 10,061 | **yes** |
| `tidewater --queries 2 --history-files 300000 --dead-rows 1000` | 337865 | 599 s | **995 s** | 198; 0 | 105,713 | **yes** |

That host was busy: the later runs' cores waited 2 to 41 s. So the small team's times may be too high, and the host may be why the history's producers were late.

### The companies

The large one collapsed, so it was measured for 20 s, without its burst and its fault. The benchmark killed two of its four pools for their threads.

| | Small team | Company (void) |
|---|---|---|
| The pools started after | 23 s | 159 s |
| All live tables were fresh after | 21.4 s | **9,856 of 10,000 were not after 75 s** |
| Freshness of a busy table, p50; p99 | 304; 727 | all 200 measured probes failed, and count as 20 s |
| Of a keyed one | 1,970; 3,354 | |
| Of a quiet one | 420; 1,062 | |
| Of a live one after a sleep | 248; 790 | |
| Of an idle one | 331; 604 | |
| A poll by SQL, p50; p99 | 218; 675 | 2,395; 9,080 |
| A poll by `loadTable` | 835; 1,078 | 7,132; 20,000, with two failures |
| The producers were late by, p99 | 6.1 | 17,241 |
| Events acknowledged a second | 1,047 | 186,253 |
| Cores of the pools; catalog; front; SQL | 3.59; 0.40; 0.11; 1.0 | 6.97; 1.4; 0.76; 1.2 |
| Of all of fedcat | 5.1, for a target of 2 | 10.3 |
| Of Kafka; MinIO; PostgreSQL; the load | 1.1; 1.2; 0.03; 0.65 | 8.5; 0.69; 0.01; 3.8 |
| Requests to S3 a second; listings among them | 731; 279 | 726; 692 |
| Dollars a month | 4,906 | 9,235 |
| For a busy table; a keyed one | 69; 216 | 0.079; 0.041 if busy, 0.164 if quiet |
| For a quiet one; an idle one | 41; 24 | 0.056; 0.062 |
| For one polled by SQL; by the front | 41; 42 | 0.13; 1.4 |
| Health | 100 healthy | 815 healthy, 1,958 failing, 11 stale, 616 unmonitored, 106,600 unattended |
| Hand-offs; tables followed | 133; 50 | 1; 200 |
| The longest time until a row was in files, in a run too short to tell | 2.6 minutes | 1.6 minutes |
| Topics that fedcat added | 200 | 6,866 |
| Tables read whole by SQL; by the front | 100; 100 | 2,156; 3,204, of 10,100 |
| A pool's most threads; sockets; descriptors; GiB | 849; 1,266; 2,858; 1.9 | 6,914; 13,895; 20,000, the limit; 3.7 |
| The front's | 150; 70; 296; 1.0 | 426; 466; 841; 1.5 |
| SQL's | 797; 210; 1,305; 1.6 | 646; 139; 898; 1.1 |
| GiB of all of fedcat | 4.3, for a target of 4 | 11.2 |

### 300,000 files and 1,000 dead rows (void)

| | |
|---|---|
| Writing the files | 91 s |
| A front's first right answer | none in 64.6 s |
| A SQL server's first right answer | 12.0 s |
| A cold count | none in 60 s |
| `loadTable` | **all 60,004 measured calls failed** after 60 s |
| A stock engine's load and plan | all 30 failed, mostly with `the table's snapshot is still being written` |
| SQL queries | **all 120 failed**, after about 35 s. The server was silent, or said `too many queries are running` |
| Freshness, p50; p99 | 103 s; 133 s |
| A batch of inserts; of corrections, p50 and p99 | 1,494 and 4,043; 1,537 and 3,815 |
| The oldest unpublished event, p50; p99 | 6.2 s; 12.6 s |
| The oldest event in the log; the oldest untrimmed one, at most | 60 s; 104 s |
| The producers were late by, p99 | 4,175 |
| A second: events acknowledged; that left the log; trimmed | 399,995; 427,649; 0 |
| A second: rows into the row store; corrections saved | 10,227; 53 |
| Reads from S3; writes, for a million events | 2,063; 23.6 |
| Dollars a month; cores of the pool | 1,129; 3.77 |
| Processor time, s for a million events | pool 9.4, SQL 11.1, front 2.4, catalog 2.1, Kafka 3.0, MinIO 1.4, PostgreSQL 1.7, the load 9.1 |
| MiB at the end | pool 3,465, SQL 758 (from 2,189), front 1,284, catalog 769 |
| After the load: a `DELETE` of an old row; a query of its file; the next `loadTable` | 1.7 s; 0.16 s; none in 60 s |

## What the fixes cost

`tidewater --s3-delays --queries 2` ran on the baseline and on 01f2be88 in turn, three times each, on a second machine. No request failed, and no run was void. Later commits are not in these figures.

| | 33f324b17 | 01f2be88 |
|---|---|---|
| Seed | 241348, 180112, 697663 | 981690, 689892, 14444 |
| Its cores waited for the host's, s | 41, 3, 6 | 5, 2, 7 |
| Answers checked, none wrong | 106,687, 106,970, 106,785 | 106,860, 106,879, 106,913 |
| Freshness, p50 | 1,201, 925, 1,016 | 898, 946, 1,000 |
| p99 | 2,065, 1,484, 2,061 | 1,885, 1,737, 2,951 |
| `loadTable`, p50 | 74, 78, 75 | 75, 76, 78 |
| p99 | 272, 232, 223 | 220, 217, 246 |
| All queries, p99 | 4,132, 2,583, 5,684 | 2,805, 3,769, 7,156 |
| A count, p50 | 336, 289, 358 | 269, 392, 286 |
| The last 30 s | 491, 329, 436 | 348, 262, 389 |
| A group-by | 694, 412, 595 | 385, 434, 525 |
| An old range | 487, 259, 313 | 267, 276, 306 |
| One key | 618, 381, 430 | 318, 344, 406 |
| A stock engine's load and plan, p50 | 291, 275, 295 | 279, 267, 294 |
| p99 | 1,144, 1,036, 1,292 | 1,212, 1,354, 954 |
| A batch of inserts, p50 | 328, 286, 306 | 275, 272, 301 |
| p99 | 1,453, 1,366, 1,526 | 1,546, 1,509, 1,530 |
| A batch of corrections, p50 | 826, 774, 790 | 746, 793, 744 |
| p99 | 2,363, 2,986, 3,145 | 3,995, 2,659, 6,840 |
| The oldest unpublished event, p99 | 1,255, 813, 898 | 802, 774, 934 |
| The oldest event in the log, at most, s | 47, 42, 44 | 43, 43, 44 |
| The oldest untrimmed one | 104, 104, 104 | 104, 104, 104 |
| The producers were late by, p99 | 18, 13, 17 | 13, 15, 17 |
| Thousands of events that left the log, a second | 554, 336, 346 | 335, 366, 362 |
| Corrections saved, of 100 a second | 83, 82, 80 | 82, 85, 83 |
| Reads from S3, for a million events | 542, 508, 547 | 535, 531, 549 |
| Writes | 79.9, 86.9, 82.2 | 87.9, 88.1, 85.8 |
| **Dollars a month** | 769, 751, 775 | **801, 785, 779** |
| Cores of the pool | 2.84, 2.39, 2.58 | 2.58, 2.37, 2.48 |
| Processor time of the pool, s for a million events | 7.1, 6.0, 6.5 | 6.5, 5.9, 6.2 |
| Of the front | 2.0, 1.9, 2.2 | 1.9, 1.9, 2.1 |
| Of SQL | 6.2, 4.9, 5.4 | 5.3, 5.6, 5.7 |
| Of the catalog | 2.5, 2.6, 2.8 | 2.4, 2.5, 2.6 |
| **Of PostgreSQL** | 2.3, 2.3, 2.3 | **4.2, 4.1, 4.3** |
| MiB of the pool | 3,101, 2,537, 2,733 | 1,971, 2,225, 2,285 |
| Of the front | 1,243, 1,653, 1,756 | 1,244, 1,809, 1,778 |
| Of SQL | 1,505, 1,403, 1,483 | 1,633, 1,440, 1,435 |
| Of PostgreSQL | 168, 183, 179 | 228, 225, 213 |

Plain DuckDB's medians for the five queries were 1.1 to 1.4, 15 to 19, 41 to 47, 11 to 13 and 36 to 40 ms in all six runs.

PostgreSQL's rise is about 0.75 cores at 10,000 inserts a second. Its cause was not looked for. The pool needs less memory. The ranges of the waits overlap,
but the worst tails of freshness, queries and corrections are all in the third run of 01f2be88, and three runs cannot say whether that is chance.
Both commits miss the targets for freshness, `loadTable`, all five queries and the processor time of the pools and the front.

## Faults of the benchmarks

- **`untrimmed_seconds` only shows the run's length.** Nothing was trimmed in any run of `tidewater`, so it was always 104. We did not find out whether a longer run trims.
- **A collapse meets targets.** The company's pools stayed under 8 cores, and its quiet and polled tables under their prices, because hardly a table was served. Only `void` and `failed` warn of that, and `void` says only that the producers were late.
- **A collapse's waits are bounds.** Its probes count as 20 s, where `workloads/COMPANY.md` says the whole patience, which was 75 s. Queries that fail after 35 s give a `query_p99_ms` of 35 s.
- **`failed` has no denominator.** It includes the warm-up, each retry of a probe, and each table that was not fresh. The history's freshness is marked as missed and not as failed, though its probes had 492 errors.
- **Most p99s are the largest or second largest sample.** The small team has 36 probes of a kind and 15 polls, and `tidewater` has 120 queries. Its `query_p99_ms` varied more than twofold on one commit.
- **The history needs over ten minutes to be safe** on a product that does not answer. Over four of them came after the measurement.
