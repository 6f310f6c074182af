# After a restore, the collector deleted the only copy of later rows

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: A16.

Bug A16. Found by an independent test of restores.

**How it showed.** Rows were saved after the backup and moved into files. The check passed without a word, and the first collector
deleted those files.
An independent test of the operator's tools found two more ways after the first part of the fix: a source that was attached or
relocated again after the restore, and a store that was down during `backup accept`.

**Cause.** A file whose token has ended and that no version lists counts as an orphan. After a restore that is true of every file
that was written after the backup.

**Fix.** Before its fence, a takeover writes a keep mark. No collector deletes a file below the mark's token, a lane that is as
the restore found it, or a lane with kept rows. `fedcat backup discard` lists them, and with `--yes` gives them up, unless the
table is in quarantine or cannot be read. The Java client tells each table that is older than the last restore of it, so a writer
or collector first takes over a store that the check never saw.

**Test.** `FileStoreContract.theFilesThatARestoreFindsAreKeptUntilTheyAreDiscarded`,
`aRestoredCatalogsCollectorTakesOverAStoreThatItsCheckNeverSaw`,
`RowStoreContract.rowsThatWereSavedAfterTheBackupAreKeptUntilTheyAreDiscarded` and `aDepartedStoreThatTheCheckNeverSawIsSpared`.

**Cost.** What a restore finds takes up space until an operator discards it. The check and the collector say so. No command loads
kept rows or files. The collector's extra listings were not measured.
