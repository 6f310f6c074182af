# A passing row replaced a deferred key's own

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/41, keyed/46.

Found by reading [the decision](../../decisions/a-delete-names-its-row.md), which admitted it.

**How it showed.** One transaction moved a row onto a taken deferrable key, and on to a free one. If a publish fell between the steps, the taken key kept the passing row's values.

**Cause.** Its own row had died in the earlier commit.

**Fix.** A mark names that row's origin. `DisplacedRows` reads the dead row, checks its values, and has the edit add it again.

**Test.** `DebeziumRecordsIT.soItDoesIfAPublishFallsBetweenItsSteps`.

**Cost.** Two marks for each insert over a row whose delete is not in the same round.

**A rewrite between the two publishes** left the dead row out. Now the publisher marks such a row as held, until its lane has a later transaction, and a folder passes over its file. See `HeldRows`.
The tests are `DeferredKeysIT`'s two. A folder of a table in the order of `source.lsn` reads its graves in each round that would drop dead rows.

## After a purge

A purge between the two steps erased the held row, and no later record has its values. The key then kept the passing row, and a bad record said so. That was `keyed/46`.
It first stood as a limit, since a purge promises to erase every dead row. [A review](../../runs/a-review-of-tests-and-limits-since-e5eb667c.md) found that the promise binds only a purge that succeeds.

**Fix.** A purge passes over a file that has a held row, as a folder does, but goes by the file's rows and not by its bounds. Its search still finds the file, so it cannot succeed. It says why it waits, and is stuck after half a minute.

**Test.** `DeferredKeysIT.aPurgeWaitsForARowThatItsTransactionMayGiveBack`. `aPurgeWaitsForNoOrdinaryTransaction` covers an idle table after an update, a delete, and a delete with an insert of the same key.

**Cost.** If a partition's last transaction inserted over a row and never deleted it, a purge needs a later transaction there, or `--forget-deletes`. A rewrite or a purge by an earlier release knows no holds.
