# A trial copy's new table trimmed the original's rows

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: N18.

Bug N18. Found by an independent test of the operator's tools.

**How it showed.** A backup was restored beside the living original. A table was dropped in quarantine, and created again over the same topic.
Its collector trimmed the only copy of the original's rows, although nothing had been checked or accepted.

**Cause.** A hold goes by catalog id, name and version. The copy has the same id and higher versions, so it took the original's hold for its own, and moved it.

**Fix.** Before the collector of a table that is younger than a restore moves or ends a hold, it copies each hold of that name from before the restore into a keep mark.
`backup discard` lists and ends the mark, in either catalog.

**Test.** `OldBackupIT.aNewTableDoesNotEndTheHoldOfTheOneThatHadItsNameBeforeTheRestore`.

**Cost.** A table that a restore lost, and that is created again, does not trim its log until the discard. Its collector reads the holds once more in each round.
