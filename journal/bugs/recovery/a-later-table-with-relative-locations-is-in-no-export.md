# A later table with relative locations is in no export

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/98, operator/31, operator/32.

**Found by** an independent test of the operator's tools.

**How it showed.** A table that was created after the backup with a relative location, as in the guides, and again from the same definition, exports `missing: 0`, and nothing says where its rows are.

**Cause.** A relative location goes under `./fedcat-data/CLUSTER` or the `DIR/stores` of `up`, both of which a restore changes, and `KeptData.addLostNamesakes` looks only in the new store.

**Fix.** In a restored catalog, `table create` looks for the table's name plate where relative locations went before: under the former clusters' ids, or in the directory beside the backup that `up --restore` was given. If one is there, the table gets those locations. An export that finds nothing for a table that is younger than the restore says where it looked.

That missed the table in another working directory, and one that has only a log. So `table create` also looks in the directories above the local stores of the other tables, and takes a log's hold for a name plate.
That search once ended in silence after 32 tables of the namespace and 32 of the catalog. It now takes them all, and asks for `--store-dir` beyond 10,000.
At first it gave the table those locations, even against `--store-dir`. An independent test showed that they may be a stale copy, or a living original's. So a given directory is now tried first and never overruled by that search, and without one the command stops and names what it found.
Such a store must belong to the user, or another could plant one. If the backup has no table beside the lost one, nothing has recorded its directory, and the operator must name it with `--store-dir`.

**Test.** `RestoredCatalogIT.aLaterTableWithRelativeLocationsIsCreatedAgainWhereItsRowsAre` and `aLaterTableBesideTheRestoredOnesIsNamedAndNotGuessed`.

**Cost.** In a restored catalog, creating a table with relative locations and no `--store-dir` takes a cut of each other table.
