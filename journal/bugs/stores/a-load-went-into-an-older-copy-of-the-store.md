# A load was confirmed into an older copy of its file store

Date: 2027-01-09. Area: stores. Status: fixed. Ids: recovery/04.

**Found by** an independent test of the operator's tools.

**How it showed.** A copy from before a `DELETE` was mounted, and took a load. With the right volume back, the table could not be read.

**Cause.** The check of the store looked for the snapshot and two manifests. A `DELETE` changes none of them.

**Fix.** It also looks for the newest dead file, and always for the marker. An edit looks for its own files again just before its commit.

**Test.** `EditorIT.noEditGoesIntoACopyOfTheStoreFromBeforeTheLastOne`.

**Cost.** None.
