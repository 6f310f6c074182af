# Relocating a restored log loses its later records

Date: 2027-01-09. Area: recovery. Status: open. Ids: recovery/62.

Found by an independent test of the operator's tools, at 30b91500.

**How it showed.** A log takes confirmed rows after a backup, and the backup is restored. Before a publisher has run, as the guide has it for a store that has moved, the log is relocated to a copy that lacks those rows. The command succeeds. The rows never show, the export is empty, and the discard says that nothing is kept.

**The cause.** RelocationCheck.require reads only the published range of a log. It compares neither the two logs' ends nor their keep marks, and wasSalvaged leaves logs out. So any record that is not yet published stays behind.

**The fix.** None has been tried.

**The test.** `harness/known-issues/recovery/62-relocating-a-restored-log-loses-its-later-records.py` exits with 1 while the bug shows. `CONTROL=1` leaves its trigger out.
