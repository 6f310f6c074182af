# A discard leaves files from before a lost relocation

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/78.

**Found by** an independent test of the fixes to recovery, at e60d6454. The discard of 59b5f621 leaves them too.

**How it shows.** A table is created and its file store relocated, both after the backup. After the restore it is created again at the new location. The export has all its rows, and the discard gives them up. But its data file at the former location stays, also after a collector and a purge, and neither names it.

**Cause.** [The earlier fix](a-discard-left-a-lost-tables-files-at-a-former-location.md) follows a former location only if a table has left a name plate there since the restore (`KeptData.wasUsedSinceTheRestore`), since it may be a living original's. Any other is passed over in silence.

**Fix.** A relocation leaves a notice at the old location that names the new one. `LostLocations` also takes each former location whose notice leads, step by step, to a location of the new table that the lost one never left.
No notice leads to a trial's copy. The discard names any other former location, as after `--no-notice`, and leaves its files.

**Test.** `LaterTableIT.soItDoesAfterALostRelocationButNotOnAMereCopy`.
