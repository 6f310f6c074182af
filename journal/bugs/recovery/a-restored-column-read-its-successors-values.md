# A restored column read the values of its successor

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: N104.

Bug N104. Found by an independent test of restores.

**How it showed.** After a backup a column was dropped, and one of the same name and another type was added, which got the same key in the log.
After the restore, every query of the old column failed on the later records.

**Cause.** An ingest's stamp said which columns came after a record, but not which had gone before it. Only a restore brings those back.

**Fix.** The stamp also lists the ids of the dropped columns, and readers hide those. A remap after the restore still shows the values on purpose.

**What is left.** Other producers' records have no stamp, and those of an earlier release have no list. Nothing in them says which column a key meant, and the catalog that knew is lost.
`add-column --unique-field` avoids the reuse.

**Test.** `LogStoreContract.aColumnThatARestoreBringsBackDoesNotShowItsSuccessorsValues`.

**Cost.** Each ingested record is a few bytes longer for each run of dropped ids, which readers parse. The records of a table that has dropped no column are as before. Not measured.
