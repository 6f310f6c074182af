# `verify` forgot a detached row store's loss

Date: 2027-01-09. Area: queries. Status: fixed. Ids: core/71.

Found while fixing K21.

**How it showed.** A salvage gave up two rows that had been ingested into a row store. Once the store was detached, `verify` passed.

**Cause.** The catalog dropped the store's ends and counts with the store, so nothing said how many rows had entered by it.

**Fix.** From format level 15 on, a detach keeps that number, and `verify` compares it with the origins that it meets.

**Test.** `DetachedSourcesIT.aLossOutlastsTheDetachOfItsRowStore`.

**Cost.** Two numbers in the catalog for each detached row store.

**Below level 15** the numbers went with the store. A hole among its origins is then a lost row or one that was handed into it, and the catalog and the files are the same either way. `verify` said "No gap" all the same.
It now reports `uncertain` if there are holes, or if the table was salvaged. `DetachedSourcesIT.theHolesOfARowStoreThatWasDetachedBelowLevel15AreUncertain` shows it.
