# A salvage missed a field that came after its backup

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: N227.

Bug N227. It is what [A36](a-salvage-missed-a-store-that-came-after-its-backup.md) left.

**How it showed.** After a backup, a column was remapped in the row store, and ten rows moved there. The salvage brought them back with that column null, and said nothing.

**Cause.** The collector's note named the stores, but not their fields.

**Fix.** The note also has each store's field offset, and the fields that are not the columns' fresh ones. If a column of the backup has another field there, the salvage changes nothing, and gives the command that remaps it.
It does not read both fields, since the other one may have passed to another column.

**Test.** `ChangedStoresSalvageIT.theValuesOfAFieldThatAColumnWasRemappedToAreExported`. The case was also run on the real programs.

**Cost.** The note is larger, and whoever can read a log's holds sees the columns' names. The operator must choose one field for all of a store's rows, as the lost catalog had to. The other's values stay in the kept files and rows.

**Since b0b4d68a** an export does this work of the salvage, and [the tests have changed with it](../../runs/tests-that-the-export-replaced.md).
