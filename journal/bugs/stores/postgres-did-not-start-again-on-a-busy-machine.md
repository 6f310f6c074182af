# The local PostgreSQL did not start again on a busy machine

Date: 2027-01-06. Area: stores. Status: fixed. Ids: N78.

Bug N78. Found by a run of `PostgresLongIT`.

**How it showed.** After a kill, the start failed with 'lock file "postmaster.pid" already exists', and so did the tests that followed.

**Cause.** PostgreSQL refuses to start if a process has the id in that file. The dead server had been waited for, so we take it that its id had been reused.

**Fix.** `PostgresServer` deletes the file before a start that follows a kill.

**Test.** `PostgresLongIT.aCallOutlastsACrashOfTheServerWhichLosesNothing` puts a living process's id into the file.

**Cost.** None. Only tests and the demo start this server.
