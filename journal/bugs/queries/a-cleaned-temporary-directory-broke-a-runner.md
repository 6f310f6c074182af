# A cleaned temporary directory broke a runner

Date: 2027-01-06. Area: queries. Status: fixed. Ids: N27.

Bug N27, caused by the fix of C8. Found by an independent test of security.

**How it showed.** After the directory of the idle spare runner was removed, one credential's queries failed for as long as it kept trying.

**Cause.** That directory is the runner's `java.io.tmpdir`. The error counted as the query's own, so the runner was kept.

**Fix.** A runner without its directory is unfit, and is replaced. An unfit spare is now also killed, where it was only dropped.

**Test.** `SqlServerLongIT.aRunnerWhoseDirectoryWasCleanedAwayIsReplaced`.

**Cost.** One look at the file system for each idle runner that a call considers. Not measured.
