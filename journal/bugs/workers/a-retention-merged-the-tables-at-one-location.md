# A retention merged the tables at one location

Date: 2027-01-06. Area: workers. Status: fixed. Ids: A20.

Bug A20. Found by an independent test of the stores.

**How it showed.** A table was dropped and created again with fewer lanes. A collector that had been held up applied the old table's bounds to a lane that was added
meanwhile, and emptied it, or let another collector trim it. A collector looked for a dropped table's manifests in its successor's directory, and failed. Topics
of one name on two clusters were trimmed as if they were one.

**Cause.** A retention had one entry for each kind and location, whatever table or log had been there.

**Fix.** An entry is now of one `StoreKey`: table id, source, location and a log's identity. A row or file store goes by the entries of its table id and source, at any
location, which also covers relocations. A log goes by identity where both are known, and otherwise by location. A hold names only the lanes that the source had
when the retention was read.

**Test.** `TenancyTest`, and `RetentionUpdateTest.aDroppedTableAndItsSuccessorAtTheSameLocationAreKeptApart`.

**Cost.** The retention's entries have three new fields, and one location may now have several. A collector of your own must heed them all.
