# A writer of the cache forged a query's answer

Date: 2027-01-09. Area: security. Status: fixed. Ids: core/70.

Found while fixing core/04.

**How it showed.** A process that could write only to `cache/` replaced a cached file and its index. `fedcat sql` then gave its values.

**Cause.** Only statements and workers asked who had signed a file.

**Fix.** SQL and the plugins for Spark and Trino [take only signed files too](../../decisions/queries-check-vouchers.md). Stock engines behind a front cannot: they open the snapshot's files by their paths, and the front writes those files and their manifests with no other right than this one.

**Test.** `ForgedCacheIT`.

**Cost.** A query reads the footer of each file that its process has not met, and asks a row store about each lane that has been written since its last query. So it fails while that store is down. It does without a front's files, and below format level 13 without the cache. None of that was timed.
