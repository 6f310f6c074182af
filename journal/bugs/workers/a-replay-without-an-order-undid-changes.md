# A replay without an order undid changes

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/14, K6.

Found by an independent test of keyed tables, and by a review of commit 879112d4.

**How it showed.** A repeated record with a null order replaced a newer row, and revived a deleted one. So did a repeated snapshot. A test asserted that the deleted row returned.

**Cause.** A record without an order always won, and a grave did not count while such a row showed.

**Fix.** A null ranks lowest, and a statement's delete of such a row leaves a grave. A snapshot's row beats neither a statement nor a change after its snapshot. The loser is set aside. See [the decision](../../decisions/which-change-of-a-key-wins.md). The test's assertion is reversed, and the simulation's model is written from the promises.

**Test.** `KeyHistoriesIT.everyShortHistoryEndsAsPromisedAndNoReplayChangesIt`, and `DebeziumRecordsIT.aReplayedSnapshotUndoesNoChange`.

**Cost.** Graves have a second format from level 14 on, of 8 more bytes each. A record without an order no longer overwrites a row that has one, and a second snapshot does not refresh a statement's row.
