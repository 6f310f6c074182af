# A salvage left nulls that the log could fill

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: N176.

Bug N176. Found by an independent test of the operator's tools.

**How it showed.** Rows were in the row store at a backup, and moved to the files after a column was dropped. The salvage showed null for it, although the log had their records.

**Cause.** It looked only at records that the backup still showed in the log.

**Fix.** It also takes the dropped columns from earlier records, if the key matches and the column has had its field since the log was attached. The catalog no longer knows how other columns were read there.

**Test.** `ChangedStoresSalvageIT.aDroppedColumnGetsItsValuesFromRecordsThatHadMovedBeforeTheBackup`, and the finder's script.

**Cost.** A correction of such a value is undone, even one from before the backup. The salvage says so.
