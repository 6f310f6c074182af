# Keying a table passed over deletes that its log had

Date: 2027-01-09. Area: workers. Status: open. Ids: catalog/04, keyed/44.

Found by an independent test of the catalog's latest fixes.

**How it showed.** A tombstone in another partition than its row deleted nothing. A delete record became its key's row, if an `UPDATE` had touched it while the table was plain.

**Cause.** Only a shared lane told which came first. A dead delete record counted as applied.

**Fix.** `--off` notes where each lane ends, and what lies below came before every later delete. Other records go by their timestamps, while the log has them.
A dead delete counts if a statement's row has its order, beside another row of its key.

**Test.** `KeyHistoriesIT.keyingAppliesADeleteOfAnotherLaneAndOneWhoseRowWasUpdated`.

**Cost.** With a key in several lanes, the log is read once more.

**What is open.** Without an order, or once the delete is trimmed, an updated delete looks like a `DELETE` and an `INSERT`, so a row stays: keyed/44.
So does a row that arrived after the `--off` in another partition than its tombstone, once either is trimmed.
