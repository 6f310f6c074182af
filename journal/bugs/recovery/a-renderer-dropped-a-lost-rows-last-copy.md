# A renderer dropped a lost row's last copy

Date: 2027-01-09. Area: recovery. Status: fixed.

Found by reading the fix of [recovery/75](a-salvage-passes-over-rows-cached-before-a-widening.md).

**How it showed.** After a change of schema, a renderer's round could end before it came to some rows, or leave them out as misfits. Their cached file left the index all the same, and was collected. If their store had lost them, a salvage rescued nothing.

**Cause.** An index listed only the files that its cut could read, and a salvage read only the newest index.

**Fix.** A file stays in the index while it has a position that the cut shows and that no usable file covers. A salvage also fills the newest index's gaps from the older ones, since a front or an earlier release may have written it.

**Test.** `LastCopiesIT.aCachedFileOfAnotherSchemaStaysUntilItsRowsAreRenderedAgain` and `aSalvageKeepsRowsThatOnlyAnOlderIndexLists`.

**Cost.** Such a file stays until its rows are rendered again or have moved.
