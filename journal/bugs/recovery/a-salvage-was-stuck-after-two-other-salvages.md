# A salvage was stuck after two other salvages

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: N179.

Bug N179. Found by an independent test of the operator's tools.

**How it showed.** An older backup was salvaged, then a newer one, and then the older one again. The last salvage called the lane damaged and advised itself. The table could not be read, although a snapshot had every row.

**Cause.** The first salvage ended the lane at the older backup's end, and the second wrote it from the newer backup's start, which left a hole between them.
The third looked for rows in the positions that came after its backup, and read them as a query does, which fails at a missing row. Any other damage there stopped a salvage for good too.

**Fix.** It reads those positions as it reads the backup's own, leaves out what is missing or damaged, and remarks on that.
Raising the lane's first position in the second salvage would have closed this hole only, and would have hidden the rows below it from the older backup.

**Test.** `RestoredLanesIT.anOlderBackupIsSalvagedAgainAfterANewerOneHasLeftAHoleInItsLanes`, and the finder's script.

**Cost.** Those positions are read once more.
