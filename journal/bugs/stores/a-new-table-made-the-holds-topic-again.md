# A new table made the holds' topic again, and its collector trimmed an older table's rows

Date: 2027-01-06. Area: stores. Status: fixed. Ids: A31.

Bug A31. Found by an independent test of the stores.

**How it showed.** The holds' topic was deleted. A table that had never published created it again, empty, and its collector trimmed the 100 rows that an older table showed.

**Cause.** A table that joins a log cannot tell a topic that was deleted from one that never was.

**Fix.** That of [A29](a-restore-of-kafka-forgot-a-hold.md): a collector trims only while it finds the hold of every table that its catalog knows to read the log.

**Test.** `BrokenStoresIT.aLogIsNotTrimmedWhileAnotherTableThatReadsItHasLostItsHold`.

**Cost.** As for A29. The tables of another catalog are not covered.
