# A delete names its row by its values

Date: 2027-01-09. Area: changing rows. Status: in use.

Debezium sends an insert of a key that the table has, and the same transaction then deletes that key. Under a deferrable primary key the source keeps one of two rows.
After a missed delete, or a statement's `INSERT`, it keeps none. No record says whether the key is deferrable.

| Rule | What failed |
|---|---|
| A delete always empties its key | `SET id = id + 1` lost all rows but the last |
| After an insert over a row, the first delete is passed over | A row that was inserted and deleted stayed |
| The same, but not over a statement's row without an order | A snapshot's row that a statement updated looks just so, and the shift lost it |
| Compare the delete's `before` with both rows | Chosen |

PostgreSQL publishes the deletes of a table with a deferrable key only under a full replica identity. So a delete that may mean the earlier row has that row's values.

| The delete has | The key keeps | Listed as a bad record |
|---|---|---|
| the earlier row's values | the later row | only if both rows are equal or it may be a bare key, and nothing suggests a deferrable key |
| only a key, or what Debezium fills in | nothing | no |
| other values, as after a statement or `ADD COLUMN` | the later row | only if neither a statement nor a deferrable key explains it |
| the later row's values, and the key seems deferrable | the earlier row; the later if that was a statement's, or [no store has it any more](../bugs/workers/a-passing-row-replaced-a-deferred-keys-own.md) | yes |
| the later row's values otherwise | nothing | yes, unless the earlier row may be a statement's own |

With more than two rows, the earlier is any that is still displaced. An update that names one of those makes it the later.

A key seems deferrable if the insert or the delete is half of a change of key, or if the source has had two rows of a key before.

## What no rule can decide

Two sources send the same records: a row `(1, a)`, and then one transaction's insert and delete of `(1, b)`. One has a deferrable key and still has `(1, a)`. The other deleted `(1, a)` while the connector was away.
So the last two lines cannot be right for both, and their delete [stops its lane](a-doubt-stops-its-lane.md). We first meant to keep the earlier row in both. That leaves a stale row in the far more usual table, whose key is not deferrable.
