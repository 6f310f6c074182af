# Generated histories of an attached table

Date: 2027-01-09. Area: testing. Status: past.

`OwnerHistoriesLongIT` has Iceberg's Java library append, delete by position, vector and value, rename, swap, move, add, widen and drop columns and inner fields, change the partitioning, and rewrite manifests.
After each step it attaches the snapshot, and compares SQL with `IcebergGenerics` on the owner's table. After every fifth it also reads the front's snapshot with that reader.

Six seeds of 30 snapshots each, in formats 2 and 3, showed no difference and no refusal.

It has only numbers and text, no maps, no name mappings and no initial defaults, and never drops a partition's column. `AttachedFieldsTest` and `AttachedTableTest` have single cases of those.
