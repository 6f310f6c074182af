# A purge succeeded while a row store or a former location still had the row

Date: 2027-01-09. Area: workers. Status: fixed. Ids: rows/08, rows/17, leads/13.

**Found by** independent tests of rows and of the tools.

**How it showed.** After a purge, the row was still in a killed mover's staging, in a row store that a failing collector had not reached, among what a restore kept, or in a data file at a former location.

**Cause.** It searched only below the ends of lanes and at the present location, and took a passed horizon for a collection.

**Fix.** It erases abandoned stagings by staging nothing over them, and searches former locations. It is complete only if its own collector has just collected every row and file store. It is stuck while a row store keeps anything.

**Test.** `PurgeIT`: `aKilledMoversRowsLeaveTheRowStore`, `itIsStuckIfTheCollectorFails`, `aDataFileAtAFormerLocationIsErased` and `itIsStuckWhileARestoreKeepsRows`.

**Cost.** A purge reads every manifest once, and may briefly take write claims on the row store.
