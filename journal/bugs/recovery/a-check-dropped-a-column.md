# The check of a backup dropped a column

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: A14.

Bug A14. Found by an independent test of restores.

**How it showed.** `backup check` on a trial copy made a column of the living original read as null. So did checking an older
backup and then restoring a newer one.

**Cause.** Lifting a quarantine rewound each lane, which dropped every field that the backup did not map. Only file stores were
asked whether the original was alive.

**Fix.** A takeover now only fences, and the lane stays as it was found. Its first staging or salvage copies all later versions
into `kept_TOKEN`, in the same transaction, and only then erases them. The check also refuses a row store that the old catalog has
written since the restore. A field is forgotten at that first write only if the table has not had it since before the restore, and
no version up to the backup's revision has a value in it. We chose that over recording each field's first revision, because it
also works for lanes that an earlier release wrote.

**Test.** `RowStoreContract.aTakeoverErasesNothingSoANewerBackupStillHasItsColumns`,
`aColumnThatIsDroppedAfterARestoreStaysForPinnedCuts`, and `SqlStoreContract.aLaneThatAnEarlierReleaseWroteIsReadAndTakenOver`.
`torture --scenario restore` now ends with a check on real stores.

**Cost.** The SQL table `lane` has three more columns. An earlier release's lane gains them at its next write, and that release
may then take it for damaged. A lane's first write after a restore scans it. After that write a newer backup fails its check.
Speed was not measured.
