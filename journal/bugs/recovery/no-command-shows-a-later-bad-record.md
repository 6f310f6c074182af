# No command shows a later bad record

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/89.

**Found by** an independent test of the operator's tools.

**How it showed.** A bad record that was set aside after the restored backup, and that its log has trimmed, stays in the store, but `bad-records` and the export never show it, and the `--move-to` that a purge advises leaves it.

**Cause.** `KeptBadRecords` passes on only records that are dead in the restored table, and the salvage skips their positions without killing them.

**Fix.** A record that an earlier catalog set aside after the backup is listed once its log no longer shows that position.

**Test.** `LaterDefinitionsIT.aLaterBadRecordIsListedThoughItsLogNoLongerShowsIt`.

**Cost.** None.
