# A later store with a relative location is in no export

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: inputs/95.

**Found by** an independent test of the operator's tools, at e5eb667c.

**How it showed.** A row store with a relative location is attached after the backup. After the restore it is attached again from the same working directory, as the guide says. It gets a directory under the new cluster's id. The export is empty, with no hint, and the discard says that nothing is kept.
A later table is missed too, with a hint, if one of its name had been dropped before the backup.

**Cause.** Only `table create` asks [`FormerStoreDirectories`](a-later-table-with-relative-locations-is-in-no-export.md), which also gives up on any name that the catalog remembers.

**Fix.** `table attach` makes the same search. A row store or file store counts if it has the directory of this table's source, and a log if the table held it before the restore and the catalog does not remember it. For `table create`, a remembered name rules out only the remembered tables' plates.

**Test.** `RestoredCatalogIT.laterSourcesAndALaterNamesakeOfADroppedTableAreFoundToo`.

**Cost.** In a restored catalog, attaching a relative location looks beside the other tables, as creating one does.
