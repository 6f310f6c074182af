# A misfit in a list of structs fails the whole table in the front

Date: 2027-01-09. Area: queries. Status: fixed. Ids: engines/80.

Found by an independent test of the front's fixes. It came with a4fd9f32, by the code; b23ec63d passes.

**How it showed.** A log's records did not fit a `list<struct<x: int>>`. PyIceberg was refused the other columns, for null lists that no row has. Once a statement had deleted one of the records, every load of the table got a 500.

**Cause.** `MisfitFile` pads the column with nulls, which `Draft` notes as null lists. If the file has a mask, `LiveMisreads` reads that column, which is unreadable on purpose.

**Fix.** A writer notes nothing of an unreadable column.

**Test.** `FilesForStockEnginesTest.theNullsThatPadAnUnreadableColumnAreNoNullLists`.
