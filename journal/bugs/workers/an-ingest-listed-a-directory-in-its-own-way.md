# An ingest listed a directory in its own way

Date: 2027-01-09. Area: workers. Status: fixed. Ids: inputs/05, inputs/16.

Found by an independent test of loads and ingests.

**How it showed.** An ingest of `port=Busan/` stored null ports. One of a tree of `_day=...`, or of only `_temporary/`, succeeded with no rows.

**Cause.** Each command had its own listing.

**Fix.** Both use `InputPaths`, and `FileRows` adds the directories' values to an ingest's rows. A directory with only hidden names is refused. An empty one is not, since an export's `missing` may be empty.

**Test.** `InputsIT.generatedTreesGiveEachRowOnce` and `aPartitionThatIsNamedByItselfKeepsItsValue`.

**Cost.** None.
