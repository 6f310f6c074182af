# Keyed tables, decoding and trimming, at b7f3da4d

Date: 2027-01-09. Area: testing. Status: past.

An independent test of 20 minutes, with one voter and the real Kafka, PostgreSQL and Debezium. It read 925e15ec, caf6c1ad, 55e553a3, dcc02de7 and the keys of 15da110c. No node or worker was killed under load.

## Finds

Each was repeated, has a control that passes, and does not show with b23ec63d alone.

| Id | What happens |
|---|---|
| keyed/62 | A log is trimmed under a table that was relocated to a copy and back |
| keyed/61 | A change of key stores Debezium's placeholder where the table had a null |
| keyed/63 | A column's default in a delete without a schema keeps a deleted row |
| keyed/64 | A damaged record of a local log stops every lane of a keyed table |
| keyed/65 | After `--off` at level 14, b23ec63d cannot key the table by its order again |

## What held

- 250 random transactions on each of three tables, beside running publishers, with changes of key and long texts: a full replica identity, the default one, and a deferrable key. All 142 rows of each equalled PostgreSQL's, and no record was bad.
- A connector with the settings of 30b91500's guide works until a nullable column holds its default. Its lane then stops, as documented, and the documented steps gave PostgreSQL's rows.
- With the present settings, no default was doubted after a restart, an incremental snapshot or a blocking one.
- A topic and a local log of two tables, with the holds and permit of b23ec63d, were trimmed only once both had let go: by this commit, by b23ec63d again, and after `cluster upgrade`.
- A pin keeps a former location's records. `--release` refuses a table that reads the log, or whose pinned cut does.
- After `--off`: a bad record beside a tombstone, unreadable tombstones, a load, a statement, and two trimmed deletes out of order. Graves of b23ec63d refused a replay after `--off`, the upgrade and keying.
- A record without its registry stops only its lane. Proto2 and edition 2023 read rightly in 13 columns.
- A column that is dropped and added at level 15 gets a new key, is ingested, and can be remapped. One that b23ec63d dropped keeps its key, which is a known limit.

## Not tried

Debezium in Avro, dotted Avro keys, a registry without GUIDs, graves of 30b91500, followed snapshots, long arrays in a split change of key, holds that are put back, and false sharers.

By reading: a worker that may write a local log's holds but not `lane-0` can no longer join it, and a stopped lane's long backlog may use up the room for keys.
