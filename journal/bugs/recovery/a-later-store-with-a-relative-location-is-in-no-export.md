# A later store with a relative location is in no export

Date: 2027-01-09. Area: recovery. Status: open. Ids: inputs/95.

**Found by** an independent test of the operator's tools, at e5eb667c.

**How it shows.** A row store with a relative location is attached after the backup. After the restore it is attached again from the same working directory, as the guide says. It gets a directory under the new cluster's id. The export is empty, with no hint, and the discard says that nothing is kept.
A later table is missed too, with a hint, if one of its name had been dropped before the backup.

**Cause.** Only `table create` asks [`FormerStoreDirectories`](a-later-table-with-relative-locations-is-in-no-export.md), which also gives up on any name that the catalog remembers.

**Test.** `harness/known-issues/inputs/95-a-later-store-with-a-relative-location-is-in-no-export.py`.
