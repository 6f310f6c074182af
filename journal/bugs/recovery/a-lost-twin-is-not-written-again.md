# A lost copy of a dead file is not written again

Date: 2027-01-09. Area: recovery. Status: open. Ids: leads/40, leads/46.

**Found** as a lead of an independent test of the core.

**How it shows.** One of [a dead file's two copies](one-lost-dead-file-lost-the-table.md) is deleted. Every answer stays right, but no worker writes it again, and `fedcat verify` does not say so.

**Cause.** `IcebergDeadFiles.lost` counts a file only once both copies are gone.

**Fix.** Each round, the collector writes a copy again that is gone or shorter than the other, once that one has passed its checksum. An earlier release's files get their twins so too. It warns if it cannot.
The new copy has its first writer's token, which a restore's check would take for a sign that the old catalog still writes. So that check goes by the older of the two.

**Test.** `EditorIT.aCollectorWritesALostCopyOfADeadFileAgain`.

**Cost.** Two more listings in a collector's round, for a table that has dead files. A copy that is damaged at its full length is not looked for.

**Open** as `leads/46`: such a copy stays damaged, and `fedcat verify` does not say so. No fix has been tried.
