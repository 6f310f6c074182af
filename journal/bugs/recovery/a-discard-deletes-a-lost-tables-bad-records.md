# A discard deletes a lost table's bad records

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/88.

**Found by** an independent test of the operator's tools.

**How it showed.** `backup discard` deletes the only copy of the bad records of a table that was created after the backup, although no command has shown or counted them.

**Cause.** `KeptData.discard` vacates a lost namesake's store with its `bad-records` directory, which neither `KeptReader` nor `KeptBadRecords` reads.

**Fix.** `bad-records` lists and moves those of the lost tables of its name too. A discard refuses until they have been moved.

**Test.** `LaterDefinitionsIT.aLaterBadRecordIsListedThoughItsLogNoLongerShowsIt`.

**Cost.** In a restored catalog, `bad-records` reads the name plates.
