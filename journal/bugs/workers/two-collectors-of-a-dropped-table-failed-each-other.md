# Two collectors of a dropped table failed each other

Date: 2027-01-07. Area: workers. Status: fixed. Ids: N134.

Bug N134. Found by an independent test of worker pools.

**How it showed.** Every pool frees a dropped table. When two did so at once, one reported that it could not free the row store, and advised giving it up. Nothing was lost.

**Cause.** A collector listed the lanes and then read each. One that the other had deleted in between counted as missing data.

**Fix.** A lane that is gone is left out, as it would be a moment later. A collector that finds its lane gone while it drops it deletes the seal that it made.

**Test.** `LaneDatabaseTest.aLaneThatAnotherCollectorDropsMeanwhileIsNoFailure` makes the race certain. `RowStoreContract.collectorsThatVacateAtOnceDoNotFailEachOther` runs three at once.

**Cost.** None.
