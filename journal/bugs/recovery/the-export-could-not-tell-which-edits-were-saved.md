# The export could not tell which edits had been saved

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/12, recovery/13, recovery/14, recovery/15, recovery/29, leads/08.

**Found by** an independent test of the operator's tools.

**How it showed.** Loaded rows without a key, or with a shared one, were not in `missing`. A dropped table's dead rows were. A lost or damaged dead file went unnoticed, and that of a killed `DELETE` put a live row under `deleted`.

**Cause.** It believed every whole dead file that it found through a living table, and no other. To be safe from unsaved edits it took all their rows of one key for versions.

**Fix.** The last note of each history lists its dead files and says how many rows edits had saved. Those deaths and rows are certain, and a listed file that cannot be read must be given up by name. Later files are in doubt. The collector of a dropped table leaves the dead files while rows are kept.

**Test.** `RestoredEditsIT`: `everySavedRowIsMissingWhateverItsKey`, `aDroppedTablesDeadRowsAreNotMissing`, `aSavedDeadFileThatIsLostOrDamagedMustBeGivenUpByName` and `aDeleteThatMayNeverHaveBeenSavedIsOnlyInDoubt`.

**Cost.** Deletions that only an earlier release has seen are listed under `other`.
