# A relocation left a log's unpublished records behind

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/62.

**Found by** a second independent test of the operator's tools.

**How it showed.** After a restore, a log was relocated to an older copy. Its confirmed later rows never showed.

**Cause.** The check read only what was published.

**Fix.** It also compares the ends of a local log and its copy.

**Test.** `RelocationIT.aLogIsNotRelocatedWithoutItsUnpublishedRecords`.

**Cost.** None.
