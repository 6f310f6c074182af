# A keyed table drops an export's missing rows

Date: 2027-01-09. Area: recovery. Status: open. Ids: recovery/61.

Found by an independent test of the operator's tools, at 30b91500.

**How it showed.** A key of a keyed table with order_by is deleted by a statement. After a backup it is inserted again, with the order that it had. After the restore the row is in 'missing'. The guide's ingest succeeds, but the row does not come back, and the guide's discard then gives up its last copy in the stores.

**The cause.** An INSERT may revive a key whatever its order, but the way back is an ingest, whose record loses to the remembered delete (Resolution.loses). Exporter.sortByKey does not look at the graves, and the ingest does not say that a record changed nothing.

**The fix.** None has been tried.

**The test.** `harness/known-issues/recovery/61-a-keyed-table-drops-the-exports-missing-rows.py` exits with 1 while the bug shows. `CONTROL=1` leaves its trigger out.
