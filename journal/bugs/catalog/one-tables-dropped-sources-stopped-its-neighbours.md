# One table's dropped sources stopped its neighbours

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: N43.

Bug N43. Found by an independent test of security.

**How it showed.** With `alter` on one table, 366 creates and drops took its namespace's whole share of the definitions. The namespace's admin could create no table, and had nothing to drop.

**Cause.** [Dropped sources](../security/dropped-sources-and-pins-were-in-no-budget.md) were charged to the namespace, but left out of the table's part of its share.

**Fix.** `Tables.definitionsOf` counts them.

**Test.** `BudgetTest.oneTablesDroppedSourcesLeaveRoomForItsNeighbours`.

**Cost.** When a namespace is near its share, a commit that adds to its definitions also reads the table's dropped sources. Speed was not measured.
