# An attachment doubled rows, or showed an old snapshot

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: B16.

Bug B16. Found by independent tests of the stores and of the known weaknesses.

**How it showed.** A table had 200 rows for 150 events after `attach-iceberg`. With a stale `version-hint.text`, it had 2 rows of 4. The command said nothing either time.

**Cause.** Only `verify` compared keys. And the hint was believed, although Iceberg writes it after the commit and ignores a failure.

**Fix.** The command compares the keys of the Iceberg table with those of all other sources, including a log's unpublished records, and refuses if they share one. It takes no sample. `--no-check` skips that.
It follows the hint to the last version, as Iceberg does, and refuses a hint that a catalog has left behind. It warns if a named metadata file has a later neighbour.
We also found that `verify` hashed a binary key by its length, and mended that.

**Test.** `AttachedTableIT.rowsThatTheTableHasAlreadyAreNotAttached` and `rowsThatWaitInTheLogToBePublishedAreNotAttached`; `AttachedTableTest.aStaleVersionHintDoesNotHideLaterCommits` and `aVersionHintThatACatalogHasLeftBehindIsRefused`.

**Cost.** Attaching to a table that has rows reads the keys of the whole history, and needs the table's stores. Not measured.
