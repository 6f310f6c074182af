# A statement read a whole corrected row store

Date: 2027-01-09. Area: queries. Status: fixed.

Found by [the benchmark of the fixes' costs](../../runs/what-the-fixes-cost-at-c75de4a7.md). The fix of core/04 brought it.

**How it showed.** On a busy table with corrections, an `UPDATE` by key took 24 to 34 s in place of 0.3 to 0.7, and corrections waited for it. At 15,000 events and 3,000 inserts a second on four busy cores, b23ec63d took 36 s. The SQL server's log showed 279,000 to 633,000 rows that each statement took through Java, where a query took 100.

**Cause.** Statements take only signed files, and five things left them none, or made those slow:

- A corrector signed neither its patches nor its replacements, since its commit might be abandoned.
- A merge with one unsigned input was unsigned, and so was a file whose holes were filled. So each correction spread to 131,072 rows for good. A front's files spread likewise.
- A file with one hole counted as not signed.
- An added column outdated every voucher.
- Signed files were decoded in Java, with all their row groups, after a count of each one's rows in the row store.

The benchmark's failed checks of snapshots were `below_horizon`. Its four checking threads each waited for a slow statement's answer, and the checks behind them then asked for versions that were older than the retention of 30 s.

**Fix.** [Corrections are signed too](../../decisions/signed-corrections.md), a renderer replaces what is unsigned, and DuckDB reads verified copies. The benchmark reads a snapshot before it waits for statements.

**Test.** `PatchesIT.aWriterReadsNoCorrectedRangeFromTheStore` and `aRendererReplacesTheFilesOfAFrontForWriters` count the positions that are read from the store. `aFalseIndexGivesAWriterNoCorrectionThatTheCutLacks` and `VouchersIT` forge the cache.

**Cost.** A renderer decodes again what a front has written. A process counts an old file's rows in the row store once, when it first meets the file.
