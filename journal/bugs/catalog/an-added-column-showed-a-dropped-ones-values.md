# An added column showed a dropped one's values

Date: 2027-01-09. Area: catalog. Status: fixed. Ids: rows/40, keyed/40.

Found by an independent test of the catalog and its workers, at 30b91500.

**How it showed.** A column was dropped and added again. It got the old key with no warning, so unpublished and later records of old producers showed the dropped column's values in
it, and hand-offs stored them.

**Cause.** `MappingEditor.logField` avoided only the keys that columns had at that moment, and only in their plain form.

**Fix.** From level 15 on, a table remembers the keys of dropped and remapped columns in `AbandonedKeys`. An added column avoids those, and any key that a column reads or read through a format.
The command names the new key. A log that is attached later must be given a mapping for such a column.

**Test.** `SchemaChangeTest.anAddedColumnGetsNoKeyThatAnotherHasHad` and `aLogThatReturnsMustBeToldTheKeyOfAColumnThatWasAddedAgainMeanwhile`.

**Cost.** 56 bytes of the table's budget for each such key, up to 32,768. Producers must send the new key, or the column must be remapped.

**Limits.** Of a key that left below level 15, only a catalog with a backup has a trace. That is keyed/40.
Once the history has passed, a table that lost `size` has the same state as one that lost `weight`. Its producers still send `size` in the first case, and send it ahead of a new column in the second, as they may. So no rule of the catalog is right for both.
Old Parquet files may still have the column's name, though not its key. Reading them at each `add-column` was not built, and a table may have none.
Below level 15, `add-column` warns if the table has dropped any column, and names the step. Above it that would warn of every add after any drop.

Debezium cannot send another key, so there a column keeps its name, and [has its own fix](../workers/debeziums-old-values-showed-in-a-column-added-again.md).

## How it ended

[An inherited table's past is unknown](../../decisions/inherited-tables.md). The test is `FormerFieldsTest`. At first only `schema add-column` asked for the refusal. Now level 18 applies it to every alter.
