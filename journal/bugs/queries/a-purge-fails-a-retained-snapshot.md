# A purge fails a retained snapshot

Date: 2027-01-09. Area: queries. Status: fixed. Ids: engines/91.

**Found** by an independent test of purges beside a busy front. e5eb667c has it too.

**How it showed.** PyIceberg loads a table four times a second while rows arrive and move. A purge deletes manifests of snapshots whose retention has not passed: up to 2 s early in 3 of 5 purges, and at e5eb667c up to 3 s early in 1 of 4.

**Cause.** A busy table's snapshots share manifests for up to 10 s, which are named by an earlier version. `CachedBounds.eraseStale` deletes those below the oldest retained version, with no grace.

**Fix.** The purge notes the oldest retained version, and waits 20 s before it deletes a front's files from before that. A writer shares a manifest for 10 s, and its last snapshot is served for 10 more.

**Test.** `PurgeIT.noManifestStaysInWhichABusyFrontShowedRowsFromBeforeTheirMove`, which now times the purge.

**Cost.** A purge that finds such files takes 20 s longer.
