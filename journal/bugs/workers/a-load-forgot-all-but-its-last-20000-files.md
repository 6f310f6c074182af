# A load forgot all but its last 20,000 files

Date: 2027-01-09. Area: workers. Status: fixed. Ids: inputs/76, K18.

Found by reading the guide's own description of a repeat.

**How it showed.** A file was loaded, then 20,000 others, and then the first again. Its rows doubled.

**Cause.** The history was one note of 1 MiB, which dropped its oldest entries.

**Fix.** [The oldest entries go to further notes](../../decisions/knowing-an-input-again.md#how-many-files), in the same commit. When twenty of those are full, a load is refused until the user gives one up.

**Test.** `RepeatedInputsIT.aFileIsRememberedHoweverManyFollowIt` and `aFullHistoryForgetsFilesOnlyOnRequest`.

**Cost.** It takes format level 15. A table's history may take 11 MiB on each node, and every load and ingest of that table reads it.
