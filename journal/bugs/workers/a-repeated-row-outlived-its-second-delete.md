# A repeated row outlived its second delete

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/30.

Found by an independent test of the fixes to keyed tables.

**How it showed.** After a delete, a row and a delete of one order, a repeat of the row revived it. So it did after a row, a tombstone and a delete.

**Cause.** An open grave never closed, and nothing remembered a row that a tombstone had taken. The fix of leads/05 had brought this in.

**Fix.** A delete that takes a row of its own order closes the grave. A tombstone marks the order that it took.

**Test.** `KeyHistoriesIT.aRecordThatMayBeNewOrAReplayIsKeptWhereTheUserSeesIt`, and its enumeration.

**Cost.** A replay of a delete and a row of one order sets that row aside. Tombstones of an ordered table write marks.
