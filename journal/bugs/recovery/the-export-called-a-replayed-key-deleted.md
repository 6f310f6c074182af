# The export called a replayed key deleted

Date: 2027-01-09. Area: recovery. Status: fixed.

**Found by** the simulation in which an operator follows the export, at its first run with keyed tables.

**How it showed.** A record was replayed after the backup. After the restore its live row was in `deleted`, which the guide says to delete.

**Cause.** Of a record and its replays, each catalog may keep another. The export saw that the shown one had died in the lost history, but not that its successor had lived.

**Fix.** If the table has killed a record of that key which no lost history killed, the row goes to `other`. So does that record, if it was in the log at the takeover: with a delete that has no order, another order of the lanes gives another row.

**Test.** `SimulationLongIT.followingAnExportRebuildsTheTable`, in which four seeds failed. Three short histories of one replayed record did not show it.

**Cost.** None.
