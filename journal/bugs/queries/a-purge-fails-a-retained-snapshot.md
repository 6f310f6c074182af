# A purge fails a retained snapshot

Date: 2027-01-09. Area: queries. Status: open. Ids: engines/91.

**Found** by an independent test of purges beside a busy front. e5eb667c has it too.

**How it shows.** PyIceberg loads a table four times a second while rows arrive and move. A purge deletes manifests of snapshots whose retention has not passed: up to 2 s early in 3 of 5 purges, and at e5eb667c up to 3 s early in 1 of 4.

**Cause.** A busy table's snapshots share manifests for up to 10 s, which are named by an earlier version. `CachedBounds.eraseStale` deletes those below the oldest retained version, with no grace.

**Test.** `harness/known-issues/engines/91-a-purge-fails-a-retained-snapshot.py`. It takes several purges.
