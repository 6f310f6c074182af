# Keying a table passed over deletes that its log had

Date: 2027-01-09. Area: workers. Status: fixed. Ids: catalog/04, keyed/44.

Found by an independent test of the catalog's latest fixes.

**How it showed.** A tombstone in another partition than its row deleted nothing. A delete record became its key's row, if an `UPDATE` had touched it while the table was plain.

**Cause.** Only a shared lane told which came first. A dead delete record counted as applied.

**Fix.** `--off` notes where each lane ends, and what lies below came before every later delete. Other records go by their timestamps, while the log has them.
A dead delete counts if a statement's row has its order, beside another row of its key.

**Test.** `KeyHistoriesIT.keyingAppliesADeleteOfAnotherLaneAndOneWhoseRowWasUpdated`.

**Cost.** With a key in several lanes, the log is read once more.

**Without an order, or once the delete was trimmed,** the evidence was missing: keyed/44. It is now noted while it exists.

- A statement that writes a key with a noted delete notes which row it updates, or that it inserts one. An updated row counts as having arrived with its original.
  That also showed a loss: an `INSERT` after a delete of a higher order was dropped. It now stays.
- In a log of several lanes, a round with deletes notes where each lane ended before it, and which of its records were sent before their key's delete.

The tests are in `KeyingAgainIT`. Such a statement reads the table's notes under the edit claim. Such a round is decoded twice, and writes a mark for each lane.

An earlier release notes neither, and only the last million marks are kept. That is part of [keyed/80](a-delete-became-a-row-when-a-table-was-keyed-again.md). The row then stays, and for another lane's delete the command names its key.
