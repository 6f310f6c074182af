# A failback revived rows that were given up

Bug N216, which is open. Found by an independent test of the operator's tools.

**How it showed.** A failover lost two rows of a row store. They were given up by a salvage, and ingested again. The former primary was then put back as it was, and salvaged too.
The two rows showed twice, and `verify` passed.

**Cause.** Only the lane records which positions a salvage gave up, and the former primary lacks that record. To the catalog a salvage is a publish of no rows, so the second one cannot tell it from any other lost write.

**No fix was tried.** The catalog would have to keep each lane's last salvage, and refuse to go back behind it. That changes its entries, snapshots and cuts, and there was no time to test it.
The table's history could show such a publish, but only during the retention, and a failback mostly comes later. The runbook says how to avoid the case.

**Test.** `harness/known-issues/operators/80-a-failback-revives-rows-that-were-given-up.sh` shows it.
