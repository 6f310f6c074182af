# Keying a table lost a row that followed its key's delete

Date: 2027-01-09. Area: workers. Status: fixed. Ids: catalog/01.

Found by an independent test of the catalog's latest fixes.

**How it showed.** While a table was plain, a key was deleted and sent again. `table upsert --drop-duplicates` dropped both rows, if the earlier had a higher order or was a statement's.

**Cause.** `Duplicates` chose each key's highest row, and only then applied the deletes.

**Fix.** `UnappliedDeletes` compares them with all rows of such a key. A lower row stays if it is known to have arrived after the delete. Otherwise a loaded row would outlive its key's tombstone.

**Test.** `KeyHistoriesIT.keyingKeepsARowThatFollowedItsKeysDelete`. `aTableThatWasPlainForSomeRecordsEndsAsIfItHadStayedKeyed` compares short histories with the model. It found one more dropped row: one without an order, after an outdated delete.

**Cost.** The keys are read twice, and the rows of those keys lie in the heap.
