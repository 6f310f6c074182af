# Keying applied an older tombstone once it was trimmed

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/73, keyed/47.

Found by an independent test of the fixes to keyed tables.

**How it showed.** A table was ordered by a header. While it was plain, an old tombstone was repeated after the newer row of its key, and the log was trimmed. Keying the table dropped the newer row.

**Cause.** A `NotedDelete` keeps no order. Without the record, `UnappliedDeletes` lets a tombstone go by its arrival.

**Fix.** The plain table's publisher notes what a tombstone has in each column that could be an order and is mapped to a header, the timestamp or the record's key. It need not know the later order.
Those are marks under derived keys, which an earlier release takes for deletes of keys without rows. So no format level is needed.

If an earlier release noted the tombstone, its order is lost. It goes by its arrival, and the row that it takes is kept as a bad record. The command says so.

A noted delete of a key without rows also left no grave. Now it does.

**Test.** `ChangeStreamsLongIT.aTrimmedTombstoneKeepsItsOrderForWhenItsTableIsKeyedAgain`. Both directions between this release and e5eb667c were run by hand.

**Cost.** While such a table is plain, a range with tombstones is read once more for each such column.

**Open** as `keyed/47`: the tombstone that an earlier release noted. No fix has been tried.

What was left open here [is fixed since](keying-missed-deletes-that-its-log-lacked.md).
