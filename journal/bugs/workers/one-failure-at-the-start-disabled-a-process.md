# One failure at the start disabled a process for good

Date: 2027-01-06. Area: workers. Status: fixed. Ids: E6.

Bug E6. Found by an independent test of the rows.

**How it showed.** After a process's first connection to PostgreSQL broke, every later one failed with "Transaction isolation level -1 not
supported". A pool that met a full temporary disk at its start, or at its first hand-off, kept its tables and never moved a row again.

**Cause.** Libraries try some things only once. HikariCP asks its first connection for the isolation level. DuckDB, SQLite, Snappy and Zstandard
unpack a native library at their first use, and Avro leaves Snappy out without a word if that fails.

**Fix.** `Sessions` names the isolation level. Pools, single workers, the front and the SQL server load all native libraries before they take on
work (`NativeLibraries`), and end with an error if they cannot, so that a supervisor starts them again.

**Test.** `HostilePostgresLongIT.aFirstConnectionThatBreaksWhileItIsSetUpSpoilsNoLaterOne` and `WorkerPoolIT.aPoolThatCannotUnpackItsLibrariesEnds`.

**Cost.** A service loads libraries that it may never use, and so starts later; not measured. The plugins still load them at their first use.
