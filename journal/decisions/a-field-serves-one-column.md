# A field serves one column

Date: 2027-01-10. Area: catalog. Status: in use.

**Problem.** Debezium sends a column only under its name. A column that was dropped and added again got the same field, and showed the former one's values in three ways:
a change that was not published yet (keyed/42), a replay after the log was trimmed (keyed/45), and a change that first arrived after the add. Scripts showed the first two.

| Option | Covers | Why not |
|---|---|---|
| Publish the log at the drop or the add (`EarlierChanges`, 110 lines) | unpublished changes, through the command only | It needs the log, the history and a clock that agrees |
| Mark how far the source had been published (`AddedColumns`, and a case in `Repeats`) | replays that tie with their row | It needs records that may be trimmed, and misses late arrivals |
| Note each round's highest `source.ts_ms` | the trimmed log too | A late change lies above any mark that the table can learn by itself |
| Keep a place in the source, given by the operator, in the mapping | all three | Chosen |

**Choice.** From level 18 the catalog refuses such a column without `since`. `FieldStarts` empties the field in each record from before that place, while it is decoded.
The answer depends on the record alone, so resolvers, movers, queries and exports agree. The mapping also keeps the place's path, so a later change of the table's order cannot alter it.
Only a table that has such a column decodes the further field. Nothing was timed.

- An incremental snapshot's row may have a null `source.lsn`. It goes by the last number of `source.sequence`. That shape is handwritten in the test, and was not tried on a real connector.
- A value with no place at all is a bad record. Reading it as null would lose it, and reading it would be a guess.
- A remap to a former field is not refused, since it asks for that field's values at every position.
- A log that is attached under a new mapping has no positions. Give them again with `remap-column --since`.

**What it costs.** A column that an earlier release added again has no position, and the two deleted mechanisms no longer guard it. The changelog has the step.

**Tests.** `FormerFieldsIT` shuffles and replays a source's history against its true rows. `FormerFieldsTest` has the catalog's refusals.
