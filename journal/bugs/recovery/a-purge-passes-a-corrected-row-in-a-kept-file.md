# A purge passes a corrected row in a kept file

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: leads/99.

**Found by** an independent test of the operator's tools, at e5eb667c. 59b5f621 has it too.

**How it showed.** A row moves from the row store into the files after the backup. After the restore, and before the discard, `fedcat correct` replaces it in the row store. The purge exits with 0, though the kept file and its manifest have the old value. That breaks promise 13.4.

**Cause.** `LeftInFiles` asks a file store what it keeps only if some row is dead, and `Corrected.search` asks only the row stores.

**Fix.** After a correction in place, the purge also asks the table's own file stores what they keep.

**Test.** `PurgeIT.itIsStuckWhileAKeptFileHasWhatACorrectionReplaced`.

**Cost.** Such a purge waits for the discard.
