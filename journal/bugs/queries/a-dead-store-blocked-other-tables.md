# One dead store blocked the front and the folds, and a query waited for a silent cache

Date: 2027-01-06. Area: queries. Status: fixed. Ids: E14.

Bug E14. Found by independent tests of security, of the queries and of the suspects.

**How it showed.** After one load of a table whose PostgreSQL was down, a local table's load took 55 s. Three hung file stores stopped a sound table's folds. A query of one row in a log
had no answer after 90 s, since its cache lay on a silent S3.

**Cause.** Hung calls kept the threads that all tables share: ours for the cache, and Iceberg's for a fold. The cache's index was awaited without a limit.

**Fix.** A caller waits for `SharedThreads` only while they make progress, and after two seconds without any it runs its job itself. A fold does Iceberg's work on a thread of its own.
A query waits five seconds for the index, and later queries do not wait while that request is unanswered. At first, a store that fell silent after it had given the index was still awaited. Now every check, copy or opening of a cached file goes through the same `CacheRequests`, and after ten seconds the query reads those rows from their own store.

**Test.** `HungStoreTest`, `CacheIT.aQueryGoesOnWithoutACachedFileThatIsNeverDelivered`, and `IcebergStoreTest.aFoldNeedsNoneOfTheThreadsThatIcebergSharesAmongTables`.

**Cost.** While a store hangs, each other table may have one job beyond the usual limit. A fold reads its manifests one at a time. Each cached file is fetched on another thread, and a slow link may send a query to the log. Not measured.
