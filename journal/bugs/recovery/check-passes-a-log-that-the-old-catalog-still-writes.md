# The check passes a log that the old catalog still writes

Date: 2027-01-09. Area: recovery. Status: open. Ids: recovery/67.

Found by an independent test of the operator's tools, at 30b91500.

**How it showed.** A backup is restored beside its living catalog, which goes on ingesting into the table's log 12 s after the restore. 'backup check' passes the table and takes its stores over, so the living catalog's statements and movers fail. An ingest into the row store does hold the table back.

**The cause.** Rivals.stillAtWork goes by Store.traces, which a log does not give, though each ingested record has a stamp of its catalog and schema. So a busy catalog looks idle until its next hand-off.

**The fix.** None has been tried.

**The test.** `harness/known-issues/recovery/67-check-passes-a-log-that-the-old-catalog-still-writes.py` exits with 1 while the bug shows. `CONTROL=1` leaves its trigger out.
