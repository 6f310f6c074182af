# The promise check at 147daedd

Date: 2027-01-08. Area: testing. Status: past.

Somebody who wrote none of the product ran both checkers, and then followed the guides by script on Kafka, PostgreSQL and MinIO. The checkers found nothing.
The scripts found six faults. The machine was shared, and its load was 40 to 100.

## The checkers

No run was repeated. Each run of `harness/rows` reported all 13 of its planted errors.

| Commit | Run | Seed | Recorded | Faults | Violations |
|---|---|---|---|--:|--:|
| 147daedd | `harness/promises/run`, eleven runs | 452040 | 269,975 calls | 323 | 0 |
| 147daedd | `harness/rows/run --stores real --segments always` | 55408 | 631 answers, 251 ingests, 261 changes | 78 | 0 |
| 147daedd | `harness/rows/run --stores real --scale 10 --seconds 240` | 656638 | 280 answers, 212 ingests, 137 changes | 59 | 0 |
| 147daedd | `harness/rows/run` | 361642 | 843 answers, 392 ingests, 735 changes | 91 | 0 |
| 2a2b656a | `harness/promises/run` | 319260 | 281,118 calls | 293 | 0 |
| before 2a2b656a | `harness/rows/run --stores real --segments always --seconds 150` | 934364 | 322 answers, 170 ingests, 94 changes | 32 | 0 |

`harness/rows` became stricter first. No correction may miss its row in any table, where that held for one table only. Three in ten of the command's changes are
an `UPDATE` or a `DELETE`, whose count must be right. Errors are planted in the whole history.

## The promises

| Promise | Result |
|---|---|
| The five of the brief; 1 to 10 | Held, within what the checkers [can see](../../harness/promises/README.md#what-it-cannot-see). The retention was seconds, not ten minutes. The catalog's checker sends no edits. |
| 11.1 to 11.4 | Held, in the secured run with a backup. |
| 11.6 to 11.8 | Held in five restores at bd4cd30b. Notices were not checked. |
| 11.5 (a catalog that still runs beside its restored copy), 12 | Not checked. |
| A log's fields | Held for keys, headers, timestamps, tombstones, the epoch formats, `debezium_decimal` and `json_text`, in JSON. Avro, Protobuf and older clients were not checked. |
| Busy logs | The rows held, also with killed and frozen pools and a deleted cache. The 1.5 s and a real rate of 20,000 records a second were not checked. |
| 13.1 | Held, but for the privilege, which was not checked. |
| 13.2 | Broken by find 4. The promise now excepts that case. |
| 13.3 | Held. |
| 13.4 | Broken by finds 1 and 6. The first is fixed, and the second is now named by the command. |
| 13.5 | Held in a few scripted cases, without faults. |
| The front | Held. |
| The SQL server | One cut, and all rows or an error, held for a table's own stores. Find 5 gives wrong answers from attached files. Grants and limits were not checked. |

## The finds

1. **A purge passed over a row that a correction had deleted.** After `correct --delete` in the row store, `purge --wait` succeeded at once, while two cached files had the row.
   Fixed at 147daedd.
2. **A correction left a row with its key.** With one key in the row store and in the files, `correct --delete` said `Saved 1 of 1`, and the second row stayed.
   Fixed at 147daedd for the command. The inbox and `--source` still search the row store first, which the manual now says.
3. **A deleted record that does not fit the schema** went on failing queries, and stopped its lane and the purge. Fixed at 147daedd for queries and movers.
4. **A deleted row came back after a truncation.** Delete offset 5, let Kafka lose the offsets from 300 on, and follow the error's advice: detach, and attach from 0 with `--allow-overlap`.
   The row shows again in every reader, and `verify` passes. Not fixed: the attachment warns.
5. **Wrong answers from attached files.** DuckDB 2.0.0 misreads text and binary pages of PyArrow that have no dictionary, one value and some nulls:
   `pq.write_table(pa.table({'s': ['a', None] * 50}), path, use_dictionary=False)`. `WHERE s IS NULL` gave all 100 rows. Files of fedcat, DuckDB and Polars were read rightly, as were pages of version 2.
   The first guess, the footer's size statistics, was wrong: the cause is bounds in the pages' headers. fad54ca6 mends filters.
   At 515b3763, `ORDER BY s NULLS FIRST, id DESC LIMIT 9` over row groups of four still gave other rows, with their text as null. 47ab481d mends that, and the same queries are right at cb1c2b7a.
6. **A purge passed over the cache at a file store's former location,** and did not name it. 764884ad names former locations as out of reach.

Two lesser ones give errors. Decimals in `BYTE_STREAM_SPLIT` can be attached, but fail queries. A record that has both the key `m.ts` and the path `m.ts` fails under
`epoch_millis(m.ts)` with `two values under one key`, though the guide says that the key wins.

## What held by script

- **Edits under faults,** at bd4cd30b and 147daedd: 198 statements and corrections, three at a time, and 198 whole answers by `fedcat sql`, the SQL server and PyIceberg.
  Meanwhile two pools were killed and frozen, the cache was deleted, columns changed and purges ran, 25 times in all.
- **Single cases,** mostly at bd4cd30b: extreme values of 12 types through `UPDATE` in a zone with summer time, a topic that was made again or truncated, aborted and open transactions,
  a log that was attached again under either name, a second file store, and pinned cuts.
- **Restores,** at bd4cd30b: a table without edits, edited before the backup, after it, and both, and one whose backup's data had been purged and collected, which needed a salvage.
  After check, export, ingest and discard, no row was doubled, and every confirmed row was in the table or in the export.
- **Other writers:** 13 kinds of file from PyArrow, DuckDB and Polars, with 14 columns and 35 queries each. All but find 5 was right. DuckDB's own writer turns -0.0 into 0.0.

Polars through the front, Spark and Trino were not tried, nor S3 under faults.

## Again at cb1c2b7a

Both checkers shared four cores, beside the whole CI, at a load of 140. Neither found a violation, but **the catalog's checker could not tell.** No run was repeated.

- `harness/rows/run --stores real --segments always`, seed 320901, passed: 346 answers, 142 ingests, 97 changes and 86 faults.
- `harness/promises/run`, seed 254900, passed 8 of its 11 runs. In `three-voters` and `disks` no hand-off from a row store was ever saved, which the checker demands.
  Only 10 and 4 were decided, and all were refused with `claim_ended`.
- `five-voters` did not start in time. The new cluster took 100 s to get a lasting leader, and for 43 s of those its former leader logged nothing.
  Starvation is the likely cause, and was not proved. These three runs should be made on a quiet machine.
