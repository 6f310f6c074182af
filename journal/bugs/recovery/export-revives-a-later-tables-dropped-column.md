# Export revives a later table's dropped column

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/42.

Found by an independent test of the fixes to recovery, at cc470ae1.

**How it showed.** A table is created after the backup. A column is dropped, and one of the same name is added, which is null in every row. After the restore the table is created again. The export's 'missing' has the dropped values under the new column.

**The promise.** docs/recovery.md, 'missing' has "the newest version of each row". It is recovery/64, for a later table.

**The cause.** ExportColumns knows a namesake only if the store has a mapping, and a lost table's has none.

**Fix.** A name plate names the columns of the file store's fields too. Every writer and `fedcat schema` bring it up to date. A field that the newest plate lacks gets a `_` if its name is taken, and a renamed one gets its last name.

**Test.** `LaterDefinitionsIT.aLaterTablesDroppedColumnDoesNotGoToItsNamesakeAndItsRenamedOneIsFollowed`.

**Cost.** `fedcat schema` writes one small file to a store that has a marker, and waits up to 10 s for it.
