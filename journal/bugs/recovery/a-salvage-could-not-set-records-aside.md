# A salvage that had to set a record aside failed on the snapshot that it was giving up

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: simulation/20.

**Found by** the simulation.

**How it showed.** The salvage failed, and advised a salvage.

**Cause.** The writer of bad records knows the store by its snapshot.

**Fix.** In a salvage it goes by the marker alone.

**Test.** `BadRecordsIT.aSalvageSetsThemAsideThoughTheSnapshotIsLost`.

**Cost.** None.
