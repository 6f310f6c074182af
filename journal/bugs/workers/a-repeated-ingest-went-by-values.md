# A repeated ingest looked for its rows by their values

Date: 2027-01-06. Area: workers. Status: fixed. Ids: A6.

Bug A6. Found by independent tests of the stores and of the rows.

**How it showed.** An ingest failed before it had appended anything, and another job then wrote equal rows. The repeat took those for
its own, wrote nothing and reported success. After a column was dropped and added again, a repeat missed its own records and doubled them.

**Cause.** A record said nothing of who had written it, so `InterruptedBatch` compared values.

**Fix.** An ingest keeps a [note](an-inbox-applied-a-file-again.md) in the catalog. In a row store, the note and the rows are one commit. In a log,
the note names a batch and its writer before the append, and each record is stamped with the batch's id. A repeat takes the note over, fences the
writer, waits for the publish and looks for that id. A collector does the same before it trims those records, once the note is two minutes old.
A note's writer is a UUID and nothing else, since any writer of a table can set a note.

**Test.** `RepeatedIngestIT.equalRowsOfAnotherWriterAreNotTakenForItsOwn` and `itsOwnRecordsAreFoundAfterAColumnWasDroppedAndAddedAgain`, and
`CollectorIT.anIngestsBatchIsSettledBeforeItsRecordsAreTrimmed`.

**Cost.** Each record grows by about 75 bytes, which other consumers see. A run takes two more commits, and each batch of a log two more again.
A collector reads the notes in each round. None of this was measured. Checkpoint files are no longer read, so finish failed ingests before upgrading.
