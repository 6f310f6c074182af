# A delete was taken for a deferred key's

Date: 2027-01-09. Area: workers. Status: open. Ids: keyed/34.

Found by an independent test of the fixes to keyed tables.

**How it showed.** The table had a key that its source lacked. One transaction inserted and deleted it. The inserted row stayed, and the delete was set aside.

**Cause.** The fix of keyed/22 takes an insert over any row for a second row of the source's.

**Fix.** A statement's row without an order no longer counts. A row whose delete the connector missed still does, and that part is open.

**Test.** `DebeziumRecordsIT.aStatementsOwnRowIsNoSecondRowOfTheSource`.

**Cost.** A shift of deferred keys over a snapshot's row that a statement has updated loses that key's row.
