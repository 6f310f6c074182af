# A lost copy of a dead file is not written again

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: leads/40, leads/46.

**Found** as a lead of an independent test of the core.

**How it shows.** One of [a dead file's two copies](one-lost-dead-file-lost-the-table.md) is deleted. Every answer stays right, but no worker writes it again, and `fedcat verify` does not say so.

**Cause.** `IcebergDeadFiles.lost` counts a file only once both copies are gone.

**Fix.** Each round, the collector writes a copy again that is gone or shorter than the other, once that one has passed its checksum. An earlier release's files get their twins so too. It warns if it cannot.
The new copy has its first writer's token, which a restore's check would take for a sign that the old catalog still writes. So that check goes by the older of the two.

**Test.** `EditorIT.aCollectorWritesALostCopyOfADeadFileAgain`.

**Cost.** Two more listings in a collector's round, for a table that has dead files. 

**Then** `leads/46`: a copy that was damaged at its full length stayed so. A collector now reads both copies of a file when it first sees it and then daily, and replaces the one that fails its checksum.
`verify` reads both, and reports a damaged one as `endangered`. `DeadCopiesIT` tests both copies, with a flipped bit and with an added byte.
