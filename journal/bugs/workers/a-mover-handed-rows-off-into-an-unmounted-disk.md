# A mover handed rows off into an unmounted disk

Date: 2027-01-06. Area: workers. Status: fixed. Ids: A2.

Bug A2. Found by an independent test of the stores.

**How it showed.** A file store's volume was away, so its mount point was an empty directory. The mover created the store anew there and
handed rows off, and the collector freed their source. With the volume back, the table could not be read. A row store's first write to a lane did the same.

**Cause.** A write creates whatever directories it needs, and no writer looked for what the cut said was there.

**Fix.** `IntoFiles` requires the cut's snapshot and its first and last manifest before it writes. It does so again before it commits, against a fresh
cut and with its own manifest. `RowWriter` requires the revision of every lane, except to salvage. For a store's first write, `table create`, `attach` and
`relocate` give a local log its identity, and leave a `StoreMarker` in the other stores. The marker is a field of the source and not of its bounds,
since it changes only with the location. [The survey](the-log-was-trimmed-while-its-rows-were-nowhere-else.md) is the second line of defence.

**Test.** In `BrokenStoresIT`, `noRowsAreHandedOffIntoAnEmptyMountPoint`, `aHandOffIsNotCommittedIfTheVolumeWentAwayDuringItsCopy` and
`aLaneThatWasNeverWrittenIsNotCreatedOnAnotherDisk`. In `LocalLogChangesIT`, the two tests of a first write.

**Cost.** A hand-off takes one more cut and several small requests to the store, and each write to a row store reads every lane's state; not measured. One
lane that has lost writes stops the writes to all. Whoever creates a table must be able to write to its stores. A source from the API or from `--no-check`
has no marker, so its first write is not protected. [An upgrade leaves one](../recovery/an-upgraded-table-moved-rows-into-an-unmounted-disk.md). Cuts have a new field, `marker`.
