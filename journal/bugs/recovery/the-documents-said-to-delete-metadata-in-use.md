# The documents said to delete metadata that was in use

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: N161.

Bug N161. Found by an independent test of the operator's tools.

**How it showed.** After `table relocate` of a file store, the documents called the metadata at the former location "yours to delete". Once it was deleted, every read failed,
and a salvage gave up ten of twenty rows.

**Cause.** The advice was wrong. An Iceberg snapshot names its manifests by their full paths, as a manifest names its data files, and later folds carry those names along.
The sentence came with the fix that frees data files at a former location, and was in no release.

**Fix.** The documents again say that all of a file store's files must stay. No code changed. Looking for the manifests at the new location would not have made the advice true,
since other Iceberg readers follow the full paths.

**Test.** No test can fail for a sentence. `IcebergStoreTest.theMetadataAtAFormerLocationIsStillUsedAndCanBeCopiedBack` shows that the present advice is true. The finder's control, which leaves the metadata, shows all twenty rows.

**Cost.** The metadata at a former location stays until the table is dropped. Whoever has deleted it can copy it back from the new location.
