# A repeated ingest skipped rows that a salvage had given up

Date: 2027-01-06. Area: workers. Status: fixed. Ids: N13.

Bug N13. Found by an independent test of the fixes to ingest.

**How it showed.** An ingest into a log failed after one batch. The batch moved to the row store, which lost it and was salvaged. The repeat skipped the batch,
printed `Ingested 50,001 rows`, and left the table with one of them.

**Cause.** A repeat looked for a salvage only in its own source.

**Fix.** The commit of a salvage puts every unfinished ingest of the table in doubt. The repeat then stops, and says which rows are in doubt.

**Test.** `ResumableIngestIT.aLogsRowsThatMovedToARowStoreAndWereGivenUpThereAreNotTakenForWritten`.

**Cost.** A salvage also stops ingests whose rows it did not touch. If one of them saves a batch at that moment, the salvage is refused and must be run again.
