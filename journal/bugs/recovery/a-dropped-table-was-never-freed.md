# A dropped table was never freed after a pool's restart or a restore

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: E16.

Bug E16. Found by an independent test of the stores, of restores and of the operator's tools.

**How it showed.** A pool was restarted between a drop and the end of the retention. The table's rows and files stayed, and its hold kept a shared log from being
trimmed. After a restore, no collector could free a table that was dropped before the backup. And a database that was freed and then retired kept its table `failing`.

**Cause.** Only the pool that had run a table remembered its drop. A restore moves the clock on by decades, which ended the week for which departed sources are
listed, and so did a pin that lasted a week. Every new collector freed each listed source again.

**Fix.** The list of tables names the dropped ones that may be freed, and every pool gives each a round of a collector. The week begins when a source may be
freed. After a restore, that is once the retention time has passed, the pins that showed it would have expired, and, for a dropped table, no quarantine lasts.
A collector that has found a store and kept nothing sends `ForgetDeparture`, as does `table detach --discard`. The source then stays listed as `freed`,
so that `fedcat collector` still knows the name, and can still free what a frozen worker has left since.

**Test.** `CollectorIT.aPoolThatNeverRanADroppedTableFreesIt`, `aStoreThatWasFreedMayBeRetired`, `LocalLogChangesIT.aLogThatWasRetiredBeforeItWasFreedIsAnErrorWithAWayOut`,
 `HorizonTest.theWeekBeginsOnlyWhenTheLastPinHasEnded`,
`aDroppedTableIsListedForPoolsFromWhenTheHorizonPassesUntilItIsFreed`, `BackupTest.aTableThatWasDroppedBeforeTheBackupIsFreedOnceNoQuarantineLasts` and
`aDroppedTableIsSparedAfterARestoreForAsLongAsItsPinWouldHaveLasted`.

**Cost.** A new request, and a flag in snapshots and backups of format 10. A list of tables looks at up to 10,000 departed sources; not measured. Older backups
do not say what was pinned, so only the retention time and the quarantine spare their dropped tables.
