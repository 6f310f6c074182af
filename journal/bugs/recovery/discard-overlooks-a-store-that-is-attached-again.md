# A discard overlooked a store that was attached again

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/68.

**Found by** a second independent test of the operator's tools.

**How it showed.** It said that nothing was kept, though the export had rows.

**Cause.** Only a later writer or collector took such a store over.

**Fix.** The discard does so first, which erases nothing.

**Test.** `LaterDefinitionsIT.aDiscardCountsTheRowsOfAStoreThatWasAttachedAgain`.

**Cost.** None.
