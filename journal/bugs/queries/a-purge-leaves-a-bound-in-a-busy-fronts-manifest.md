# A purge leaves a bound in a busy front's manifest

Date: 2027-01-09. Area: queries. Status: open. Ids: engines/95.

**Found by** an independent test of purges beside a pool and a front, at e5eb667c, in 4 of 12 purges. 59b5f621 has it too.

**How it shows.** PyIceberg loads a table about once a second while it is purged. The purge succeeds. A manifest in `cache/files` still has a deleted row's value, as the least or greatest of a file that is gone.

**Cause.** For a busy table, `SnapshotExporter` may show the files from before a fold, and names its manifests by the newest version. `CachedBounds.eraseStale` keeps a front's files of the oldest retained version, which after a purge is that of its rewrite.

**Test.** `harness/known-issues/engines/95-a-purge-leaves-a-bound-in-a-busy-fronts-manifest.py`.
