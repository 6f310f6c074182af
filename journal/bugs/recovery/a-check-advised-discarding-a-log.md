# A check advised discarding a log that a salvage needed

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: N173.

Bug N173. Found by an independent test of the operator's tools.

**How it showed.** `backup check` found records missing that had moved after the backup, and advised `table detach --discard`, which drops the records that are left.

**Cause.** The log's error knew only of records that somebody else had deleted.

**Fix.** For a restored table it advises the salvage.

**Test.** `ChangedStoresSalvageIT.theCheckAdvisesASalvageForRecordsThatHaveMovedAndNoDiscard`.

**Cost.** None.
