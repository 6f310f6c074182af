# A table named `metadata` stopped its neighbours

Date: 2027-01-06. Area: stores. Status: fixed. Ids: E33.

Bug E33. Found by an independent review of security.

**How it showed.** On S3, once a table at `s3://lake/finance/metadata` had been folded, the movers of every table beside it refused their
own locations as lying inside an Iceberg table.

**Cause.** The search for a table around a location lists each `metadata/` above it. An object store also lists all that lies deeper, and the
neighbour's own manifests were taken for those of a table at `s3://lake/finance`.

**Fix.** `OwnerTables.around` counts only the files that are directly in `metadata/`.

**Test.** `OwnerTablesTest.aNeighbourThatIsNamedMetadataIsNoTableAroundALocation`.

**Cost.** None is known.
