# A discard overlooks a store that is attached again

Date: 2027-01-09. Area: recovery. Status: open. Ids: recovery/68.

Found by an independent test of the operator's tools, at 30b91500.

**How it showed.** A row store is attached and written after a backup. After the restore it is attached again, as the guide says. The export finds its confirmed rows, but 'backup discard' says 'Nothing is kept', and with --yes succeeds without a number. An operator who asks it which tables need an export misses the rows.

**The cause.** 'table attach' does not take the store over; only a later writer or collector does. Store.kept goes by the takeover's marks, while readKept also goes by the table's restoredAt. TableRecovery.discard compares nothing if the list is empty.

**The fix.** None has been tried.

**The test.** `harness/known-issues/recovery/68-discard-overlooks-a-store-that-is-attached-again.py` exits with 1 while the bug shows. `CONTROL=1` leaves its trigger out.
