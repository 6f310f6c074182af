# A discarded copy hid a later loss

Date: 2027-01-09. Area: recovery. Status: fixed.

**Found by** the simulation's seed 2000008.

**How it showed.** A lost catalog had moved some rows. The restored table showed them, and the lost catalog's file was discarded. Before a collector had freed it, the table lost its own file of these rows. The salvage's export had them in `other`, so following the guide lost them.

**Cause.** Every row of a discarded file counted as given up, also one that the table had.

**Fix.** A row that the table has had counts as given up only if [a discard has noted its origin](a-second-salvage-exported-discarded-rows.md).

**Test.** `DiscardedRowsIT.aRowIsMissingThoughALostCatalogsCopyOfItWasDiscarded`, and that seed.

**Cost.** An earlier release's discard noted no origins. A lost row that it gave up is missing again while a discarded file of it is still there.
