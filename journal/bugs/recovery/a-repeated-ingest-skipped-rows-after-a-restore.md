# A repeated ingest skipped rows after a restore

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: A7.

Bug A7, and the ingest's part of B17. Found by independent tests of the stores, of the rows and of the known issues.

**How it showed.** The catalog and the stores went back to before a failed ingest. Its repeat skipped the first batch, and reported every row as
ingested. An ingest whose log was relocated to an older copy took another's rows in the same positions for its own. An ingest into a quarantined copy
of a catalog appended to the original's log.

**Cause.** The checkpoint was a local file, which a restore left as it was. Published ends were taken for proof of whose rows they were. And nothing
asked about the quarantine before the append.

**Fix.** The note is in the catalog, and goes back with it. It records the catalog's last restore, and a repeat under a later one stops. A log may
outlive a restore, so the ingest also posts a copy on the log's board, and a fresh start after a restore reads those. After the publish, an ingest
reads each lane's last stamp back. Reading the notes comes before any use of a store, and quarantine refuses it.

An independent test of the operator's tools broke the first version of this. Its refusal said to query the table, but had not published the earlier
run's records, so following the advice doubled them. Every such refusal now fences that run and publishes first.

**Test.** `RestoredIngestIT`, `RepeatedIngestIT.rowsThatWereLeftInAFormerLogAreNotReported` and `ProgressTest`.

**Cost.** After a restore, all rows of an unfinished ingest are in doubt, and the user must look and use `--forget`. Each run posts and removes a
copy, and each batch reads one record of each lane; not measured. An earlier release cannot read a board that has a copy on it, which matters if
two catalogs share a log.

**Two siblings,** found by an independent test of this fix, doubled rows. A table that was dropped and created again over the same log had lost its
notes, and the log's copies were read only after a restore. They now name their table's id, and every new ingest into a log reads them, which costs one
more read of the log's board; not measured. And a command with `--forget` forgot its own copy once a restore had lost its note.
`RestoredIngestIT.aRepeatIntoATableThatWasCreatedAgainStops` and `aCommandThatForgetsDoesNotForgetItsOwnCopyAfterARestore` test them.
