# A restored copy freed the original's dropped table

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: N114.

Bug N114, which the fix of E16 caused. Found by an independent test of that fix.

**How it showed.** A table was dropped before a backup, and its pin was renewed afterwards. In a restored copy that took nothing over, the last quarantined table was dropped. The copy's pool then deleted the rows that the original had pinned.

**Cause.** An empty quarantine counted as proof of a real restore, but a drop empties it too, and so does a backup without tables.

**Fix.** The catalog must also have a restored table, which was then checked or accepted.

**Test.** `BackupTest.aCopyThatTookNoTableOverFreesNoTableThatWasDroppedBeforeTheBackup`.

**Cost.** If no restored table is left, the stores of tables that were dropped before the backup must be deleted by hand.
