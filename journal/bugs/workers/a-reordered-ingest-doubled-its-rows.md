# A reordered ingest doubled its rows

Date: 2027-01-09. Area: workers. Status: fixed. Ids: inputs/75, inputs/45, K18.

Found while mending [a similar bug](a-mended-ingest-was-taken-for-a-new-one.md).

**How it showed.** An ingest from a pipe stopped at a bad row. It was repeated with its later rows first, and wrote the earlier 50,000 again. An independent test found the same for a directory that was repeated without its first file.

**Cause.** Only an input from the same path was searched beyond its first batch, and only for eight rows of the earlier run's first batch.

**Fix.** [A note has traces of all its batches, and every unnamed input is searched for them](../../decisions/knowing-an-input-again.md#rows-in-another-order).

**Test.** `GeneratedRepeatsIT.anIngestGivesEachRowOnce` and `RepeatedInputsIT.aFileFromAnotherPathIsSearchedForEveryBatchOfAFailedIngest`.

**Cost.** The traces take format level 15, and up to 9 KB of a note. While another unnamed ingest of the table is unfinished, a file is read twice and each row is hashed. That was not timed.
An unrelated input that has a traced row of an abandoned ingest needs `--id`, or that ingest must be forgotten.
