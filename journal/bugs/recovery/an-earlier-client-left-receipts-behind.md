# An earlier client that moved bad records left their receipts behind

Date: 2027-01-09. Area: recovery. Status: open. Ids: recovery/40.

**Found by** an independent test of the fixes to recovery.

**How it showed.** The collector then freed nothing, and `bad-records` failed, since both took the file for lost.

**Cause.** Earlier releases do not know receipts, and no format level guards them.

**Fix.** The collector does not look at receipts. `bad-records`, `verify`, the check and a relocation still raise the false alarm until a salvage, and the error says so.

**Test.** `NotFoundIsNotEmptyIT.aCollectorGivesReceiptsToTheBadRecordsOfAnEarlierRelease` for the collector.

**Cost.** A log is trimmed although a file of its bad records is lost.
