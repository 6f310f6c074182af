# A purge leaves a bound in a busy front's manifest

Date: 2027-01-09. Area: queries. Status: fixed. Ids: engines/95.

**Found by** an independent test of purges beside a pool and a front, at e5eb667c, in 4 of 12 purges. 59b5f621 has it too.

**How it showed.** PyIceberg loads a table about once a second while it is purged. The purge succeeds. A manifest in `cache/files` still has a deleted row's value, as the least or greatest of a file that is gone.

**Cause.** For a busy table, `SnapshotExporter` may show the files from before a fold, and names its manifests by the newest version. `CachedBounds.eraseStale` keeps a front's files of the oldest retained version, which after a purge is that of its rewrite.

**Fix.** A manifest that shows rows where they were before a hand-off or a fold is named by the version at which its files were found. The purge then deletes it with that version's.

**Not chosen.** The purge could delete each manifest that names a missing file. But a front uploads a manifest beside its files, so it would race with a sound export.

**Test.** `PurgeIT.noManifestStaysInWhichABusyFrontShowedRowsFromBeforeTheirMove`, for cached files. Its first three forms passed without the fix, since the exporter had found a new base meanwhile. The finder's script covers PyIceberg's copies.

**Cost.** It made [an older fault](a-purge-fails-a-retained-snapshot.md) more frequent, which is fixed too.
