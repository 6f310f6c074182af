# An export takes an unmounted row store for empty

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: leads/67.

Found by an independent test of the operator's tools, at 30b91500.

**How it showed.** A row store whose rows have all moved takes a confirmed row after the backup. After the restore and its check, the store's volume is away, as on a machine that lacks the mount. The export succeeds with 0 rows and no warning. Unlike in recovery/09, this is the store's present location.

**The cause.** KeptData and KeptReader never call Stores.requireMarker, and a lane that shows no rows is not read, so its absence is not noticed.

**Fix.** The export had come to ask for the marker, so the first script passed. A store without one, as the API creates it, still counted as empty. Each lane must now have the table's revision.

**Test.** `NotFoundIsNotEmptyIT.anUnmountedRowStoreFailsAnExport`.

**Cost.** One more read of each lane.
