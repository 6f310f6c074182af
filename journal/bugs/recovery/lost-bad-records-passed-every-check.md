# Lost bad records passed every check, and a relocation left them behind

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/16, recovery/20, K4.

**Found by** an independent test of the operator's tools.

**How it showed.** A file of bad records was lost, or left out of a copy while the old volume was away. Every tool succeeded.

**Cause.** No cut names such files, so nothing could miss one.

**Fix.** Each gets an empty receipt among the metadata, which is deleted before it. `verify`, `backup check`, `bad-records` and a relocation fail on a receipt without its file, and a salvage gives it up. A count in the catalog would have raised false alarms for records that were erased earlier, or after a backup. The collector gives receipts to the files of earlier releases.

**Test.** `NotFoundIsNotEmptyIT.lostBadRecordsFailEveryCheckUntilASalvageGivesThemUp`, and `RelocationIT.everyDataFileAndEveryFileOfBadRecordsIsLookedFor`.

**Cost.** One more empty file for each file of bad records, and one more listing for each survey.
