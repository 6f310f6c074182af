# A repeated ingest doubles rows after a restore

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: leads/62.

Found by an independent test of the operator's tools, at 30b91500.

**How it showed.** An ingest into a row store begins after the backup, and fails after 50,000 rows, saying that a repeat doubles no row. The backup is restored, and the guide's export and ingest bring those rows back. The repeat then starts from its first row and succeeds, so 50,000 rows show twice. Into a log, the repeat stops and says that its rows are in doubt.

**The cause.** The note of an ingest into a row store is only in the catalog, and is lost with it. An ingest into a log also leaves a trace on the log's board (workers/ingest).

**The fix.** An ingest leaves the same copy on a row store's board, before its first commit. So the repeat stops and names its rows as in doubt. Whether an export has brought them back cannot be known, since a load or a statement may have.

**The test.** `RestoredIngestIT.aRepeatNeitherSkipsNorDoublesRows`. It used to expect that repeat to succeed, against the guide. It expects the refusal, follows its advice, and checks the same counts.

**The cost.** One read and two small transactions for each ingest into a row store. They were not timed. An export with the rows of an unnamed, unfinished ingest needs `--id`.
