# One function decides which change of a key wins

Date: 2027-01-09. Area: changing rows. Status: in use.

Publishers, statements and `table upsert` each had their own comparison, and an independent test found six ways in which a replay undid a change or a new row vanished.
The simulation had passed, since its model had been changed along with the code. `Precedence` is now the only comparison. It has three verdicts: a change wins, is outdated, or is in doubt.

## Why three

Some histories give a new record and a replay the same key and order: a row with a null order after a delete, or a row at the order of a delete that took a row of that order.
Applying it may revive a row, and dropping it may lose one. Stopping the lane would let an ordinary replay stop a table. So it changes nothing, and is kept as a bad record, whatever the log's setting.

## What a grave says

| Kind | Left by | A row at its order | A row below it |
|---|---|---|---|
| open | a record's delete, if the key had no row of that order | wins if it is in the same lane, else in doubt | outdated, unless it is [an insert that waited](../bugs/workers/an-insert-that-waited-for-a-delete-was-lost.md) |
| closed | a record's delete of a row of its own order | in doubt | the same |
| untold | any delete below format level 14 | in doubt | the same |
| statement | `DELETE`, also of a row without an order | outdated | outdated |
| lowered | an `UPDATE` that lowers the order | outdated | in doubt |

Rare facts, such as the last truncation, lie among the graves as marks, under derived keys. So they need no change of the catalog, and restores and collection cover them. They are forgotten as graves are, but counted apart.

## What else was considered

| Option | Why not |
|---|---|
| Rank a snapshot's rows by the snapshot's position | A transaction that commits after it may have a lower one. The position only shows that a snapshot is older than a change. |
| Let ties among records go by arrival alone | A repeated put then revives the row that a delete of the same version took. |
| Let a tombstone bury its row's order | After put 1, tombstone, put 5, its replay would bury 5. So a repeated tombstone still deletes. |
| Store an open grave as the order just below | A second delete could not tell it from a true grave there, which is usual with version numbers. |

A delete, a row and a delete of one order close the grave. So a replay of a delete and a row of one order takes that row out, and sets it aside: those are the same four records.

## What the enumeration found

`KeyHistoriesIT` plays all 6,561 histories of four steps on one table, and then replays each one's records. It found a fault in the first version: a lowering replaced a delete's grave of the same order,
and the repeated delete then took the statement's row. It also found one in its own model, which let a possible replay undo a statement.
