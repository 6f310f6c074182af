# An upgraded table moved its first rows into an unmounted disk

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: N61.

Bug N61d, a gap in the fix of A2. Found by an independent test of the operator's tools.

**How it showed.** After an upgrade, a table's first hand-off went into an empty mount point, and the collector trimmed the log.

**Cause.** The earlier release left no markers, and nothing else tells a store that was never written from another disk.

**Fix.** Once a table has passed, `backup check` leaves a marker in each such store, and records it by a relocation to the same place.

**Test.** `OldBackupIT.aStoreThatHadNoMarkerTakesNoFirstRowsInAnEmptyMountPoint`, and `UnmarkedStoreIT` for the command.

**Cost.** Such a table gets a new schema id for each of those sources. A table that is accepted, or lifted through the API, gets no marker.
