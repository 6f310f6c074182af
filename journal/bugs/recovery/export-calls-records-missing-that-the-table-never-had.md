# After a salvage, the export offered records that the table never had

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/66.

**Found by** a second independent test of the operator's tools.

**How it showed.** `missing` had a detached log's discarded records, and those from below its start.

**Cause.** It read all of such a log.

**Fix.** It reads what the table had handed off, and what a mark keeps.

**Test.** `LaterDefinitionsIT.recordsThatWereDiscardedWithTheirLogAreNotMissing`.

**Cost.** None.
