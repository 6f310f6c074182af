# A relocation leaves a lost table's rows behind

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/97.

**Found by** an independent test of the operator's tools.

**How it showed.** The row store of a table that was created after the backup, and again after the restore, can be relocated without the lost table's rows, which then vanish from the export and the discard, while the old location is the operator's to delete.

**Cause.** `LeftBehind` asks only the store of the present table's id, and `KeptData` looks for lost namesakes only at the present location.

**Fix.** The relocation also compares the stores of the tables from before the restore that have a name plate there, and requires that the plate is still found.

**Test.** `RestoredCatalogIT.aRelocationMustTakeTheRowsOfALostTableAlong`.

**Cost.** It reads those rows at both locations.
