# A relocation took a copy without the kept rows, or without some data files

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/17, recovery/28.

**Found by** an independent test of the operator's tools.

**How it showed.** A row store was relocated to a copy that lacked what a restore had kept, and no export named those rows again. A moved file store passed, and every query then failed.

**Cause.** The check compared kept data only after a salvage, and opened 16 data files.

**Fix.** It lists every data file, and compares all kept rows, deaths and records with the old location if that can be reached. If it cannot, a restored catalog demands `--no-notice`.

**Test.** `RelocationIT.aRowStoreIsNotRelocatedWithoutTheRowsThatARestoreKept` and `everyDataFileAndEveryFileOfBadRecordsIsLookedFor`.

**Cost.** A relocation reads the kept rows at both locations.
