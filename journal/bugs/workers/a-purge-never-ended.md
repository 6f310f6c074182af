# A purge never ended, or crashed in an outage

Date: 2027-01-09. Area: workers. Status: fixed. Ids: faults/01, faults/04, rows/09, rows/16.

**Found by** independent tests of rows and under faults.

**How it showed.** On a busy keyed table it rewrote one file without end. It waited for ever for a cached file that was cut short, and for a stopped lane. Eight seconds without S3 ended it with a stack trace.

**Cause.** It rewrote for the newest cut's deaths, deleted only cached files that it could read, believed any move policy, and repeated no failed round.

**Fix.** It rewrites only for its own dead rows, and deletes unreadable cached files of past versions. Whatever outlasts what it waits for is reported as stuck. `--wait` repeats failed rounds for three minutes.

**Test.** `PurgeIT`: `itWritesNoFileAgainForLaterDeaths`, `aCachedFileThatWasCutShortIsErased`, `itIsStuckIfAPolicyIsNotCarriedOut` and `itOutlastsAnOutage`.

**Cost.** None.
