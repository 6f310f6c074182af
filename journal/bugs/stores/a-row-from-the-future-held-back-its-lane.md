# A row from the future held back its lane

Date: 2027-01-06. Area: stores. Status: fixed. Ids: E19.

Bug E19. Found by an independent test of the rows, and by one of clocks.

**How it showed.** After one ingest under a clock that was a year ahead, a mover left all later rows in the row store and exited with 0. On Kafka, a producer that was two minutes ahead delayed its lane by as much.

**Cause.** The row store's search for the first young row had no upper limit. Kafka's search begins at the start of the partition, and found a record that had moved already.

**Fix.** The row store counts a row as old if it is ahead by more than the policy's `leave` and a minute, of both the mover's clock and the store's own: the server's, or the time of SQLite's files.
The logs' plain limit of a minute would let a slow mover, or a writer that is a little fast, take rows away from their corrections.
Kafka's answer is believed only if it is within the range. Otherwise the range is scanned.

**Test.** `SqlStoreContract.rowsFromTheFutureCountAsOld` and `rowsOfAWriterThatIsALittleFastStayForCorrections`, `KafkaLongIT.aRecordThatHasMovedDoesNotMakeThoseFromTheFutureYoung`.

**Cost.** One more statement for each look at a row-store lane, and up to one more fetch for each Kafka lane after a hand-off. Not measured. If the clock of SQLite's own machine was ahead, those rows wait until the lane has been written and checkpointed again.
