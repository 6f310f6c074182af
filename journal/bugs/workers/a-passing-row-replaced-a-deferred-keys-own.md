# A passing row replaced a deferred key's own

Date: 2027-01-09. Area: workers. Status: open. Ids: keyed/41, keyed/46.

Found by reading [the decision](../../decisions/a-delete-names-its-row.md), which admitted it.

**How it showed.** One transaction moved a row onto a taken deferrable key, and on to a free one. If a publish fell between the steps, the taken key kept the passing row's values.

**Cause.** Its own row had died in the earlier commit.

**Fix.** A mark names that row's origin. `DisplacedRows` reads the dead row, checks its values, and has the edit add it again.

**Test.** `DebeziumRecordsIT.soItDoesIfAPublishFallsBetweenItsSteps`.

**Cost.** Two marks for each insert over a row whose delete is not in the same round.

**A rewrite between the two publishes** left the dead row out. Now the publisher marks such a row as held, until its lane has a later transaction, and a folder passes over its file. See `HeldRows`.
The tests are `DeferredKeysIT`'s two. A folder of a table in the order of `source.lsn` reads its graves in each round that would drop dead rows.

## After a purge

A purge promises that no store holds a row that was dead when it began. If it falls between the two steps, the row is dead, and no later record has its values. So nothing can give it back.
The key then keeps the passing row, and a bad record says so. The same holds for a rewrite by an earlier release.

**Open** as `keyed/46`. [A review](../../runs/a-review-of-tests-and-limits-since-e5eb667c.md) found that this is no proof: the promise binds only a purge that succeeds, so one could wait for a held row. That has not been tried. The row is lost even by a purge that is not complete.
