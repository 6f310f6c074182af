# Another partition's round ended a large transaction

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/97.

Found by an independent test of the fixes to keyed tables.

**How it showed.** With `remember_deletes: 20`, one transaction reverses 200 deferrable keys over two rounds. A round between them has only the records of another partition, which leave no key doubled. 100 rows are lost, and no bad record is listed. The records are written by hand, in the form that Debezium sends.

**Cause.** `HeldRows.finish` sets `Mark.UNFINISHED` from the lanes of its own round alone. The next file of graves that absorbs the earlier one then forgets its marks.

**Fix.** Each lane counts the rows that its transaction holds. A lane that a round lacks keeps the transaction unfinished while that count is above 0.

**Test.** `DeferredKeysIT.aTransactionMayLeaveMoreMarksThanTheTableRemembers`.

**Cost.** If a change of key displaces a row whose delete the connector missed, no mark is forgotten until that lane's next record.
