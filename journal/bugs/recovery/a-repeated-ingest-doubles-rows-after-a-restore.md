# A repeated ingest doubles rows after a restore

Date: 2027-01-09. Area: recovery. Status: open. Ids: leads/62.

Found by an independent test of the operator's tools, at 30b91500.

**How it showed.** An ingest into a row store begins after the backup, and fails after 50,000 rows, saying that a repeat doubles no row. The backup is restored, and the guide's export and ingest bring those rows back. The repeat then starts from its first row and succeeds, so 50,000 rows show twice. Into a log, the repeat stops and says that its rows are in doubt.

**The cause.** The note of an ingest into a row store is only in the catalog, and is lost with it. An ingest into a log also leaves a trace on the log's board (workers/ingest).

**The fix.** None has been tried.

**The test.** `harness/known-issues/leads/62-a-repeated-ingest-doubles-rows-after-a-restore.py` exits with 1 while the bug shows. `CONTROL=1` leaves its trigger out.
