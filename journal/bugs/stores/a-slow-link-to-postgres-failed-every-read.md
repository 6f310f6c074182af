# A slow link to PostgreSQL failed every read

Date: 2027-01-06. Area: stores. Status: fixed. Ids: N113.

Bug N113. Caused by [the fix of E13](a-frozen-query-stopped-postgres-writers.md). Found by an independent test of the stores.

**How it showed.** Through a tunnel of 400 kB/s, a query of 3 MB of rows failed after a minute with `terminating connection due to idle-in-transaction timeout`.

**Cause.** The server counts a reader as idle once it has sent the page, although that is still on its way. Each try had the same 5 s.

**Fix.** A further try may idle for twice as long as the last one took, up to 5 minutes.

**Test.** `HostilePostgresLongIT.aReaderWhosePageAlwaysTakesSecondsToArriveGetsIt`.

**Cost.** On such a link each page is read twice. A reader that freezes again during its repeat holds up a new column for that longer time.
