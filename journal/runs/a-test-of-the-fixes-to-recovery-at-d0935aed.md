# A test of the fixes to recovery at d0935aed

Date: 2027-01-09. Area: testing. Status: past.

An independent test of dcc02de7 and e7b64a45, with 23 scenarios on one real node, local stores and PostgreSQL. Five finds were run again at d0935aed.

## Finds

Each showed twice, and passed without its trigger. The first three also pass at b23ec63d.

| Id | What | At d0935aed |
|---|---|---|
| recovery/70 | A second change of schema makes sound copies seem altered. | passes |
| recovery/71 | A relocated log is kept for a corrected row. | passes |
| recovery/72 | A detached log is compared under the wrong keys. | passes |
| recovery/73 | A purge without dead rows ends while pinned cuts need the former metadata. | the same, but the guide no longer says to delete that |
| recovery/74 | A collector of b23ec63d leaves a dropped reader listed, which stops trimming. | open, and not run again |
| recovery/75 | A salvage passes over rows that were cached before a float was widened. | open |

## What held

- Odd values of every type are collected, purged and freed, through SQLite and PostgreSQL, also across changes of the schema, and under a pool that is killed twice.
- Stores of b23ec63d are collected, purged, relocated, restored and exported, before and after `cluster upgrade`. So are its bad records moved.
- Relocations back, to a link, and of a shared log. A log that is attached again. A keyed table that is turned off and on.
- A later table with relative locations. A restore on the former port.
- A salvage rescues cached rows, also after a dropped column or a widened `int`, and puts no deleted row in `missing`.

## Leads

- A detached row store with a mapping of its own kept the living log once, as in recovery/72. That was not run after the fix.
- By reading, `add-field` and a remap hide cached rows from a salvage, as in recovery/75.
- Not run: Kafka, S3, security, several voters, a catalog that goes back, a drop in quarantine, a second restore, damaged graves, e94abed8 and dbe3c157.
