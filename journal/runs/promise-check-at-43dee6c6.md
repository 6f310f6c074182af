# The promise check at 43dee6c6

Date: 2027-01-08. Area: testing. Status: past.

Somebody who wrote none of the product followed the guides by script on Kafka, PostgreSQL and MinIO, and then ran the checkers. The checkers found no violation, but one run failed its own control.
The scripts found two wrong answers, which are fixed, and four lesser faults. All ran on four cores of a machine with a load of 50 to 180, so the runs are few and short.

## The checkers

No run was repeated. The eleven standard runs of `harness/promises/run` did not fit.

| Commit | Run | Seed | Recorded | Faults | Violations |
|---|---|---|---|--:|--:|
| da91f3be | `local.py --seconds 80` | 9311 | 22,654 calls | 20 | 0 |
| da91f3be | `local.py --seconds 50 --secured`, with the standard secured run's faults | 9312 | 15,686 calls | 25 | 0 |
| da91f3be | `harness/rows/run --stores real --segments always --seconds 120` | 130146 | 213 answers, 99 ingests, 105 changes | 34 | 0 |
| 43270d03 | `torture --seconds 70 --replicas 1 --strangers` | 14855 | 64,490 operations | 3 | 0 |
| 43dee6c6 | `local.py --seconds 70 --faults syncs,disks --snapshot-every 500 --retention-ms 3000` | 24677 | 17,569 calls | 18 | 0 |
| 43dee6c6 | `harness/rows/run --scale 10 --seconds 75` | 787800 | 208 answers, 116 ingests, 187 changes | 24 | 0, but it cannot tell |

**The last run reported only 12 of its 13 planted errors as expected.** It did notice `pin_that_moves`, but as `a write is half applied or undone`, and not as `one version gave different rows`.
That check compares an answer only with the widest earlier one of its version. Here that covered the batches 4 to 18, and the planted differences were in 1 and 35. It should compare each batch with the first answer that covers it. The checker was not changed.

## The promises

| Promise | Result |
|---|---|
| The five of the brief; 1 to 10 | Held, within what the checkers [can see](../../harness/promises/README.md#what-it-cannot-see). The retention was seconds. No run aimed at five voters, changes of voters or hosts, bit rot or floods of requests, and none had the brief's rates. |
| 11.1 to 11.4 | Held, in the secured run. |
| 11.6, 11.8 | Held in one restore, from the older of two backups, of a plain and a keyed table. The discard was only seen to refuse. |
| 11.5, 11.7, notices, a backup whose data was collected; 12 | Not checked. |
| A log's fields | Only tombstones were checked. |
| Nested columns | Values held in JSON and Protobuf, and an added field in one case. The order of a map under faults, Avro and older clients were not checked. |
| Attached tables | Not checked. |
| Busy logs | The rows held. The 1.5 s, a lasting 20,000 records a second, and so the quicker take-over of a heavy table, were not checked. |
| 13.1 to 13.3 | Held. |
| 13.4, 13.5 | Not checked, except that a purge names the bad records. |
| 13.6 | Held. |
| 13.7, 13.8 | Held after finds 1 and 2. Statements on keyed tables ran without faults, and `remember_deletes` was never reached. |
| The front | Held, with PyIceberg and Iceberg's Java client. Spark, Trino and Polars were not tried. |
| The SQL server | One cut, all rows or an error, and the grants of statements held. Its limits were not checked. |

## The finds

1. **A replay lost a row of a keyed table.** With `order_by`, send a row of order 1, a tombstone and a row of order 5, and then all three again. The tombstone took the order 5, and buried the row for good. Fixed at fe9d6ca9.
2. **A replay revived one.** Send Debezium's snapshot record and its delete twice. The second delete lost against its own grave. Fixed at fe9d6ca9.
3. **[A bad record was moved again and again.](../bugs/workers/a-moved-bad-record-stayed.md)** Fixed at 23232c7d.
4. **JDBC's `rollback()` returns without an error, and the row stays,** also after `setAutoCommit(false)`. The guide now says so. Whether the server could notice was not examined.
5. **A lost dead file hides the bad records.** It is open, as T1.
6. **`table upsert --off` and on again forgets the deletes,** so a replay then brings their rows back. The guide now says so.

## What held by script

- **Keyed tables against a model,** twice with `order_by` and replays across lanes, and once with tombstones: 289,000 records with skewed keys and bad records, and 140 whole answers at named versions.
  Two pools were killed or frozen 16 times, and the key and the order were widened meanwhile.
- **Nested Protobuf and JSON in one topic, with floods of bad records,** once through PostgreSQL and once straight into files: 52 whole answers under 10 kills and freezes.
  All 39,507 bad records were listed once, byte for byte, and the front stayed at format 2.
- **Writers of a row store:** 44 ingests and corrections, by command and by inbox, of which 13 were killed as a cached file appeared. Only one of those was a correction. The SQL server and the front were right after each.
- **Single cases:** setting aside in mid-life, a relocation with and without the bad records, a log with bad records attached under another name, `--new-from` on a local log, three overlapping ingests into Kafka,
  a salvage of a keyed table that had lost a file and its log's first records, and the refusal of one with a lost dead file.

## The same history, judged again

`check.py` now compares each batch of an answer with the first answer of that version that covered the batch. The history of seed 787800 then has no violation, and all 13 planted errors are reported. The run itself was not repeated.
