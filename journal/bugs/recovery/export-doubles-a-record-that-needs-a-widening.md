# An export doubles a record that needs a widening

Date: 2027-01-09. Area: recovery. Status: open. Ids: recovery/63.

Found by an independent test of the operator's tools, at 30b91500.

**How it showed.** A column of a table without a key is widened after a backup, and the log takes a wider value. After the restore the export calls that row missing. The ingest stops and names the column, as the guide says. Once it is widened again the ingest succeeds, the log's own record is published too, and the row shows twice.

**The cause.** ShownRows.read skips a record that does not fit the restored schema, though it is still in the log and will be published. KeptRecords.readOfLostSchemas does give it, so Comparison.judge calls it missing.

**The fix.** None has been tried.

**The test.** `harness/known-issues/recovery/63-export-doubles-a-record-that-needs-a-widening.py` exits with 1 while the bug shows. `CONTROL=1` leaves its trigger out.
