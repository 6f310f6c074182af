# Old schemas piled up until a table could not be read

Date: 2027-01-09. Area: stores. Status: fixed. Ids: stress/03.

Found by an independent test of large inputs.

**How it showed.** A table of 12,000 columns gained ten more, one by one. Its own metadata was then refused as too large.

**Cause.** Each fold added the whole schema, and none was removed.

**Fix.** A fold keeps only the types that the current schema lacks, which is all that readers ask earlier schemas for.

**Test.** `IcebergStoreTest.earlierSchemasLeaveOnlyTheTypesThatTheCurrentOneLacks`.

**Cost.** A table that is already too large needs one fold with a larger heap.
