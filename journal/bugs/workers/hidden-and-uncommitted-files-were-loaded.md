# Hidden and uncommitted files were loaded

Date: 2027-01-09. Area: workers. Status: fixed. Ids: inputs/09, inputs/10, inputs/11, inputs/12.

Found by an independent test of loads and ingests.

**How it showed.** A load took `_old_day=...`, a `_temporary` that the shell's `out/*` had named, an Iceberg table's `data/`, a Spark stream's sink and Hive's deltas. Rows doubled, and deleted ones returned.

**Cause.** Any name with an equals sign was visible. The marks of a table were sought only below the named path, and only for three formats.

**Fix.** `_x=` is visible only if `_x` is a column. `ManagedDirectories` also looks above each real path. A hidden name beside visible ones on the command line is refused.

**Test.** `InputsIT.theFilesOfATableOrOfAnUnfinishedJobAreRefused` and `generatedTreesGiveEachRowOnce`.

**Cost.** One file of such a table must be copied out before it is loaded.
