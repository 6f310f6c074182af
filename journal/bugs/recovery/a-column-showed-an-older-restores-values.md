# A column showed what the restore of an older backup wrote under its id

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: N174.

Bug N174. Suspected by an independent test of restores, and then shown by a test.

**How it showed.** An older backup was restored and given a column, which a correction set. A newer backup was then restored and salvaged. One of its own columns showed that value.

**Cause.** The two columns had one id, and so one field in the row store. The salvage went on from the oldest revision that was left, which was the first restore's.

**Fix.** A lane records how many fields it had when each restored catalog first wrote to it. A later restore forgets the fields that were made since, in which its backup can have had no value.

**Test.** `ChangedStoresSalvageIT.aColumnDoesNotShowWhatTheRestoreOfAnOlderBackupWroteUnderItsId`.

**Cost.** Restored lanes have one more SQL table. What a restore of an earlier release wrote is not recorded. A log's key goes by name, so two such columns of one name still share it.
