# A collector freed deleted rows before it had noted its search

Date: 2027-01-09. Area: workers. Status: fixed. Ids: faults/05.

**Found by** an independent test under faults.

**How it showed.** Kafka went away during a round. Later collectors took a deleted row for one that a mover had lost, and the topic was never trimmed again.

**Cause.** The failure to note the search was swallowed, and the row store then freed the only trace of the row.

**Fix.** Row stores wait until the note is there.

**Test.** `CarefulCollectorIT.aDeletedRowStaysUntilTheSearchForItsRecordHasBeenNoted`.

**Cost.** None.
