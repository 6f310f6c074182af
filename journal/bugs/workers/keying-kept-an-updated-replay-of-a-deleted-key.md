# Keying kept an updated replay of a deleted key

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/88.

Found by an independent test of the fixes to keyed tables.

**How it showed.** A keyed table remembers a delete of order 20. While it is plain, the row of order 10 is replayed, and an `UPDATE` touches it. Keying the table again keeps it.

**Cause.** `Duplicates.judge` lets any row of a statement pass a remembered delete, and `PlainStatements` notes only the keys with a noted delete.

**Fix.** A statement also notes the rows of keys with a remembered delete, and whether it kept their order. If so, the row is judged as its record. One whose order was changed stays, as it may have been lowered from above the delete.

**Test.** `KeyingAgainIT.anUpdateKeepsNoReplayOfARememberedDeletesRowUnlessItChangesItsOrder`.

**Cost.** While the table is plain, an `INSERT` or `UPDATE` reads its remembered deletes too.
