# Keying let a replayed delete take a later INSERT

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/87.

Found by an independent test of the fixes to keyed tables.

**How it showed.** While a table is plain, a delete of order 20 arrives, an `INSERT` gives its key a row of order 10, and the delete is replayed. Keying the table again drops that row, and lists no bad record. A table that stays keyed keeps it.

**Cause.** `UnappliedDeletes.takes` spares an inserted row only from the deletes that arrived before it. A replay of such a delete counts as a later one.

**Fix.** A delete does not count against a statement's own row if the key had a delete of that order or a higher one before, noted or remembered.

**Test.** `KeyingAgainIT.soItDoesAReplayOfThatDelete`.
