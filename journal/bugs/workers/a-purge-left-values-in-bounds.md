# A purge left erased values in the bounds of manifests, indexes and heads

Date: 2027-01-09. Area: workers. Status: fixed. Ids: rows/06, rows/07.

**Found by** an independent test of rows.

**How it showed.** `purge --wait` succeeded, and the deleted row's greatest value was still in the store.

**Cause.** Iceberg keeps a replaced file's entry with its bounds. The cache's indexes and heads, and a front's manifests, have bounds too. The purge searched only Parquet files.

**Fix.** A purge knows origins and not values, so it replaces what is derived. It commits a snapshot without such entries, and waits until all earlier ones are collected. The snapshot records that, so a later run need not begin again. At the end it deletes the heads, the indexes that name a missing file, and a front's files for versions that are not retained.

**Test.** `PurgeIT.noManifestKeepsABound` and `norDoTheCachesIndexesAndHeadsOrAFrontsManifests`.

**Cost.** A purge waits for the horizon even if a folder had dropped the rows long before.
