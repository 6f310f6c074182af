# Deleting the cache failed queries

Date: 2027-01-06. Area: queries. Status: open. Ids: E15, queries/73.

Bug E15. Found by an independent test of the queries.

**How it showed.** A running `fedcat sql` failed after 246,000 of 600,000 rows. For up to 25 seconds, the front gave out snapshots whose files were gone.

**Cause.** DuckDB opens a file by its name long after the check. The front reused a reply unchecked, and looked for missing files only every ten seconds.

**Fix.** DuckDB gets private copies of the cached columns, as it did for a cache on S3. Before each reply, the front asks whether one cached file and its last manifest list still exist.
A snapshot that an engine had loaded before the deletion still fails, with an error, since the engine knows the files only by their names.

**Test.** `CacheIT.aRunningQueryOutlivesTheCache`, `theNextCompleteCoverAfterTheCacheWasDeletedHasNewFiles`, and `IcebergRestIT.theFirstLoadAfterTheCacheWasDeletedCanBeRead`.

**Cost.** A process copies each local cached column that it reads, once. Each export makes up to two more requests to the store. Not measured.

**Why the rest stays open.** After the load, a stock engine opens the files in the store by itself, and never calls the front again. The front cannot learn of that read, nor answer it.
Keeping a snapshot's files outside `cache` would only rename the directory whose deletion fails the query. Writing deleted files again under their old names would race with the
engine's read, and a front keeps no record of the snapshots that it gave out. The failure is an error, never fewer rows, and the next load works.
