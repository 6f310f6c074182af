# Detached logs filled the voters' heaps

Date: 2027-01-09. Area: catalog. Status: fixed. Ids: core/02.

Found by an independent test of the catalog, its upgrades and its guards.

**How it showed.** A tenant attached, published and detached about 500 logs of tables with a wide struct. No budget refused, and a voter of 256 MiB ran out of memory.

**Cause.** Each former log keeps the table's columns, and has its own copy once it has been written and read. Only its mapping and lanes were charged.

**Fix.** From level 14 on, a former log is also charged for its columns and its source, as a table is. Raising the level charges those that exist.

**Test.** `BudgetTest.aDetachedLogIsChargedForTheColumnsThatItKeeps`.

**Cost.** It needs level 14. A namespace with many such logs may be over its budget afterwards, and can then only shrink.
