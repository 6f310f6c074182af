# A delete became a row when a table was keyed again

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/24, keyed/80, K7.

Found by an independent test of keyed tables.

**How it showed.** A delete arrived between `table upsert --off` and on. It became its key's row, and the real row was dropped.

**Cause.** Only a keyed table read a record's op, and keying a table compared only its rows.

**Fix.** Keying a table applies the deletes that its log still holds. That missed those which were trimmed, so after an `--off` at format level 15 the publisher also notes each delete among the graves before it publishes it.

**Test.** `UpsertCommandIT.keyingATableAppliesTheDeletesThatItsLogHolds`, `ChangeStreamsLongIT.theDeletesOfATableThatWasPlainMeanwhileOutlastTheirRecords`.

**Cost.** Keying a plain table reads its log once more. After `--off`, a publisher decodes each record's key, until `--off --forget-deletes`.

**At level 14** deletes are noted too. [The release of that level](the-last-release-could-not-key-a-table-again.md) refuses a file of an unknown order, but drops one of no order. So there the file's name has `.noted.o`, which that release reads as no order.
The test is `UpgradedKeyedTableIT.aTableThatIsMadePlainAtLevel14NotesDeletesInFilesThatSeemToHaveNoOrder`.

**What is open.** keyed/80 remains at level 13. The release of that level reads every file of graves as the table's own, in a format without lanes, and must still work after a rollback.
A table that an earlier release made plain has noted nothing, and a trimmed delete has left no trace but a row with nulls, which a producer could have sent.

We tried to find a file that 30b91500 passes over. It reads each one that is listed without origins into a map of the table's own width, and refuses a width of 0. So a table without an order can have none.
A trimmed tombstone leaves nothing at all: the cut and the stores equal those of a log that had a transaction's marker there. Hence no later release can apply it.

Refusing to key such a table would refuse every plain table whose log was ever trimmed. So `table upsert` warns whenever the log has lost records and no deletes were noted. The test is `KeyingAgainIT.keyingSaysThatItMayHaveMissedDeletes`.

What was left open here [is fixed since](keying-missed-deletes-that-its-log-lacked.md).
