# An export calls records missing that the table never had

Date: 2027-01-09. Area: recovery. Status: open. Ids: recovery/66.

Found by an independent test of the operator's tools, at 30b91500.

**How it showed.** A table reads a log from a start above 0, and later detaches it with --discard. A data file is lost and the table salvaged. The export's 'missing' has the records from below the start, which the table never had, and the discarded ones. The guide's ingest adds them all.

**The cause.** KeptReader.readFormerLog reads a departed log of a salvaged table from position 0 to its present end, and not the range that the table handed off. For a present log, readPresent does use that range.

**The fix.** None has been tried.

**The test.** `harness/known-issues/recovery/66-export-calls-records-missing-that-the-table-never-had.py` exits with 1 while the bug shows. `CONTROL=1` leaves its trigger out.
