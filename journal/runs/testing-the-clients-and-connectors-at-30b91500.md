# Testing the clients and connectors at 30b91500

Date: 2027-01-09. Area: testing. Status: done.

An independent test read the code behind the promises, and tried the unchanged programs, with one catalog node and a real Kafka broker.
The registry was a stand-in, and the scripts wrote Debezium's records themselves. Each script showed its bug twice, and passed once with `CONTROL=1`.

## Finds

| Id | Class | What happens |
|---|---|---|
| keyed/50 | loss | After `table upsert --debezium` on an existing table, each change nulls the unmapped columns |
| keyed/51 | loss | One path through `payload` nulls a Debezium table's other columns, and makes sound records bad ones |
| keyed/56 | loss | A producer's earlier, unpublished record replaces a confirmed ingest |
| outside/58 | loss | A tombstone whose Avro key is a union of null and a record deletes nothing |
| inputs/52 | loss | A map's key of 60,000 characters is confirmed, and can be neither read nor moved |
| outside/53 | wrong | An added column makes old Avro or Protobuf records bad ones |
| outside/57 | wrong | `--absent` lets an attachment double the rows of a table without a key, and `verify` passes |
| engines/59 | wrong | Trino's connector reads another attached field whose name differs only in case |
| keyed/52 | wrong | A remap shows and stores Debezium's placeholder |
| outside/54 | wrong | An unsent proto2 field reads as its default, also in a `oneof` |
| engines/51 | wrong | Flink cuts a time inside an attached struct, and is not refused |
| engines/52 | wrong | Flink finds another row for a time with a fraction, as on a plain table |
| statements/51 | wrong | JDBC's `setDate` stores a number or a time, and `setTime` a date |
| inputs/53 | wrong | An ingested null reads as a field of another column |
| outside/59 | stops | One deeply recursive Avro record stops all of a table's lanes |
| outside/55 | stops | `add-field` of a field that the owner has in a wider type makes the attached struct unreadable |
| engines/50 | promise | The plugins fail on attached files in LZ4 or Brotli |
| statements/50 | promise | The Python client raises an error for a saved commit if a gateway answers 500 or 408 |

## What held

- 5,062 random queries through the SQL server equalled DuckDB 1.5.1 without its optimizer. The four tables had 18 to 64 rows, in attached and own files, a log and a row store.
- 11 kills of a SQL server or its runners, under two writers: all 1,079 confirmed `INSERT`s showed once. The 16 that failed said "unknown", and 3 of those were saved.
- Three interleaved Kafka producers committed 3,487 records and aborted others. A plain and a keyed table had the right sums, before and after the hand-off.
- 6,888 nested rows in 40 Parquet files of random encodings, codecs and pages were right after `load` with a layout, and after `ingest` into Kafka.
- Of 50 forms of one file of JSON lines, 14 were refused and none was misread.
- Both plugins read five forms of attached file with position and equality deletes, topics in four codecs, and Debezium's envelopes in Avro.
- 38 filters through the front in Flink, Polars and PyIceberg differed only as the finds and leads say, or by the engine's own syntax and order of NaN.
- A followed table was right in the SQL server and the front after deletes, a rollback, `add_files` and swapped names.
- JDBC applied each statement once by each of its `execute` methods, and reported a cancellation, a timeout and a killed server in the middle of a result.
- A keyed publish that crossed the adding of a column gave the right values.

## Leads

Seen once, with no script:

- Flink fails on `double_column > 0.05`, also on a plain table. PyIceberg lets nulls pass `NOT IN`. Stock Spark fails on attached booleans in RLE.
- A tombstone whose key is Kafka Connect's `{"schema": ..., "payload": "a"}` is a bad record.
- A no-break space before a placeholder makes a prepared query fail. `Statement.executeQuery` of an `UPDATE` saves it, and then throws.
- After a refused publish, the next publisher found its cache's head file there already, and went on without segments.

Not run:

- After a restore, a keyed table's log is applied lane by lane again, so an ingest's older row may beat a producer's newer one, as in keyed/56.
- `INSERT ... BY NAME` describes its query under one cut and runs it under another.
- The Java client by itself or behind a gateway, ADBC, the real Debezium, PostgreSQL, S3, stock Trino, secured catalogs and a registry's contexts.
