# An old backup lacked both copies of a dead file

Date: 2027-01-09. Area: recovery. Status: fixed.

**Found by** reading the fix of [a lost dead file](one-lost-dead-file-lost-the-table.md).

**How it showed.** Later edits merged a backup's dead file into another, and the collector freed both of its copies. The restored table could be neither read nor salvaged.

**Cause.** The salvage knew only the files that the table named.

**Fix.** It takes the lost catalog's last dead files in their place, without the origins that the backup had not issued. The store's notes must prove that those files descend from the backup's.
A repeated relocation carries those notes over also with `--no-notice`, which the simulation found missing. Keeping every dead file was weighed, but a keyed table writes one with each publish.

**Test.** `RestoredEditsIT.aBackupWhoseDeadFileWasCollectedIsSalvagedWithTheLaterDeaths`.

**Cost.** None.
