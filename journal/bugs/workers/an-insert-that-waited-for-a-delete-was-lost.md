# An insert that waited for its key's delete was lost

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/01.

Found by an independent test of keyed tables, on the real Debezium.

**How it showed.** One transaction inserted a key and waited for another, which then deleted the key's old row. PostgreSQL had the new row, and the table never showed it.

**Cause.** PostgreSQL logs an insert before it checks the key. So the insert came last in the topic, with a lower `source.lsn` than the delete, and lost to its grave.

**Fix.** In a table that is ordered by `source.lsn`, an insert passes its key's grave if `source.sequence` shows that it committed after that delete. Existing definitions need no change.
A repeated delete removes such a row again, and the repeated insert brings it back. So a replay ends as the stream did, even if a sequence is too high.

Ordering by both numbers of the sequence was the other option, and was not built. It needs a new column in every table. And by our reading of Debezium 3.7.1's `WalPositionLocator`, a restart may resume
at an earlier transaction than the stored one, and give it the stored, later commit. That stale record would then beat all true ones for good. We did not see that happen.

**Test.** `KeyedTableIT.anInsertThatWaitedForItsKeysDeleteShowsThoughItsPositionIsLower`.

**Cost.** The publisher decodes one more short field. While such a delete and insert are replayed, their key passes through its older states.
