# After a restore, a row store refused every writer

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: E7.

Bug E7. Found by an independent test of restores.

**How it showed.** Writers, and `salvage` too, were fenced for good if the backup's revision had been collected, if a lane had
been added after the backup, if the store had moved, or if an earlier restore had run on a faster clock.

**Cause.** The rewind covered only the backup's lanes at the backup's location, and never looked at how far the collector had
come, or at higher tokens.

**Fix.** A takeover covers every lane that the store has, and brings back a collected revision that showed no rows. A salvage goes
on from the oldest revision that the collector left, also when it is repeated. A writer first takes over a lane that the check
never saw. The check and `accept` refuse a store with a higher token, and name a time for the new option `--clock`.

**Test.** `RowStoreContract.aTakeoverCoversTheLanesThatOnlyTheStoreOrOnlyTheBackupHas`,
`aLaneThatWasEmptyInTheBackupTakesWritesAlthoughItsRevisionWasCollected`,
`aSalvageGoesOnFromWhatTheOldCollectorLeftEvenIfItIsInterrupted`,
`StoreCheckTest.aStoreThatALaterRestoreTookOverNamesTheClockToRestoreWith` and
`BackupLongIT.aStoreThatMovedIsTakenOverByItsFirstWriterAndNoReaderMissesTheRestore`.

**Cost.** Such a salvage shows the corrections that were made between the backup and that revision. After `--clock`, the check
cannot notice a living original until that time has come.
