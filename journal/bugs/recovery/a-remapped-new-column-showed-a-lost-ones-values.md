# A remapped new column showed a lost column's values

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: N225.

Bug N225. Found by an independent test of the fix of [A36](a-salvage-missed-a-store-that-came-after-its-backup.md).

**How it showed.** `port` was added after a backup. The restored table got `berth`, which was remapped before the salvage. Five of ten rows then showed a port as their berth.

**Cause.** The new column has the lost one's id, and so its fields. The salvage took any remap in a store for a wish to see what that field held.
And it knew a column for new only by a field that nobody had set since the add, so a remap in the log made it pass for old in a store that was attached again.

**Fix.** `SharedColumns` tells a column's age by all of the table's fields, also those of the columns around it. A new column reads the field that goes with its id only if
it was remapped to it and has the lost column's name, which the collector's note now gives. If no field tells a column's age and the note does not have its name, the salvage stops.
The operator drops the column, or vouches for it with `--ignore-other-stores`.

**Test.** In `ChangedStoresSalvageIT`, `aNewColumnThatWasRemappedShowsNoValueOfALostOne` and `aSalvageStopsAtAColumnWhoseAgeNoFieldTells`. Both cases were also run on the real programs.

**Cost.** Such a stop may be needless, as when every source of the backup has been detached. Where no collector has noted a lost column, a remap no longer brings its values back from a row or file store. They stay in the kept files and rows.

**Since b0b4d68a** an export does this work of the salvage, and [the tests have changed with it](../../runs/tests-that-the-export-replaced.md).
