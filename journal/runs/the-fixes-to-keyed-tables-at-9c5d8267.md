# The fixes to keyed tables, at 9c5d8267

Date: 2027-01-09. Area: testing. Status: past.

An independent test of 25 minutes, with one node and the real Kafka, PostgreSQL and Debezium.

## What held

- SASL with PLAIN, SCRAM-SHA-256 and SCRAM-SHA-512, without TLS, with a new login every 5 s. No codec, gzip, Snappy, LZ4 and Zstandard, from librdkafka. 46,253 rows of up to 3 MB had the right count and total length, also after a hand-off.
- 360 random transactions through Debezium into three partitions, with truncations, changed and deferred keys, long values, and one kill of the connector. The tables matched PostgreSQL's in keys, a number and lengths.
- A backlog of 90,000 records in 60 transactions, a third of them aborted, whose keys changed partitions.
- A secured node with `connections: 20` kept 20 of 60 idle strangers, and served the operator.
- A local log with records around the size of a piece, and one of 5 MB.

## Finds

Each showed at least twice, and passes with its control. Those marked * pass on 30b91500.

| Id | What happens |
|---|---|
| keyed/30 * | A repeated row outlives a second delete of its order. |
| keyed/31 | A delete that `table upsert` applied is not remembered. |
| keyed/32 * | A stopped lane's backlog keeps `publisher --once` from the other lanes. |
| keyed/33 * | Under a full replica identity, a change of key that nulls a long array stops the lane. |
| keyed/34 * | An ordinary delete is taken for a deferred key's. |
| keyed/35 | A truncation hides a new database's rows. The script writes these records itself. |
| keyed/36 | A long array in a column of JSON text turns null. |

## Two adapted scripts

- queries/76 is as strict: only its mock's way to know the probe changed. It fails on 30b91500, and passes now, with 50 hang-ups in the pool's log. It does not itself check that a long reply was sent.
- keyed/05 is weaker. It fails on 30b91500 and passes now, but it accepts a stopped lane where it demanded the updated row, and a stop for any one of its four arrays passes it. One table for each of those types did stop.

## Not tried

The fixes to Avro, Protobuf and registries, JSON's long keys, scales and units, tombstones' JSON keys, salvages, failed reads, graves from level 13 and their upgrade, SASL over TLS, the limit on open files, and a lengthened segment.

Leads from the code, none of them run:

- In the order of `source.ts_ms`, a row of another lane that ties with a truncation stays.
- `Completions.mayLieApart` sees only the table's columns, so a short array of a wide source row may turn null.
- In a table without an order, a key's mark MISSED seems never to be overcome.
