# The rows of a later table without a file store are in no export

Date: 2027-01-09. Area: recovery. Status: open. Ids: recovery/86.

**Found by** the author of the name plates, from their code.

**How it showed.** A table with only a row store was created after the backup, and again after the restore. Its export was empty. The rows stay on the disk.

**Cause.** Name plates lie only in file stores.

**Fix.** None yet. Row stores need a board that goes by a table's name, and a collector that frees it.

**Test.** `harness/known-issues/recovery/86-a-later-table-without-files-is-in-no-export.py`.

**Cost.** None.
