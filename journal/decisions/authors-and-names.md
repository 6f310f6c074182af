# Origins name their author, and a name belongs to one log

Date: 2027-01-09. Area: catalog. Status: decided.

**The problem.** Independent tests lost rows in two ways. A keyed table took loaded rows and completed records for a statement's, since all had origins in lane 0 of `fedcat-sql`.
And [two logs could have one name](../bugs/catalog/a-logs-name-was-used-again.md), so that their rows shared origins.

**Authors.** The lane says who wrote a row: a statement, a load or a record. The lanes share one count, on which cursors, the front and `verify` rely.
A count for each lane would have changed every cut, and so shut all earlier readers out. These options were weighed by reading, and only the last was built.

| How to keep earlier clients from going wrong | Why, or why not |
|---|---|
| Refuse them the table's cuts | Their queries and plugins are right. Only `verify` and the editors of keyed tables are not. |
| Refuse each edit of a keyed table that has no author at level 14 | A new editor that read the level just before it rose would fail too. |
| Refuse those once an edit of the table has named one, and refuse row counts once a row is outside lane 0 | An editor reads the level after its cut, and no edit comes between its cut and its commit. So a new one is never refused. |

Each edit asks for the catalog's level, which is one more read; not measured. Earlier collectors and `changes` use the row counts too, and must be upgraded.

**Names.** "Never used again" would have been simplest. But the guide has a truncated log attached again under its name, which is sound if the table has no deaths and the lanes start after what has moved.
So a name returns for its own log, until that log has had another name. Only then can the positions that were taken under it be lowered.
