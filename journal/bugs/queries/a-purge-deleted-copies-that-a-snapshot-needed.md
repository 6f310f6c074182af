# A purge deleted copies that a snapshot needed

Date: 2027-01-09. Area: queries. Status: fixed. Ids: engines/63.

Found by an independent test of the clients and connectors, at b23ec63d.

**How it showed.** A table had a row in its second file store, and an added column. PyIceberg loaded it just before a purge ended, and its scan then failed on a missing copy. By the code, the manifests at a relocated store's former location lose their copies too.

**Promise.** A snapshot's files stay for the retention.

**Cause.** `IcebergInventory.deleteCopiesOfDeletedFiles` looked for a copy's original only in the store that has the cache (stores/iceberg).

**Fix.** It looks in all of the table's file stores, and among the manifests at their former locations.

**Test.** `PurgeIT.theCopiesOfASecondFileStoresLiveFilesStay`. Former locations have no test.

**Cost.** A purge lists each file store once for each of them.
