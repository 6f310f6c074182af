# A salvage revived the lost catalog's rows

Bug N178. Found by an independent test of the operator's tools.

**How it showed.** After a restore, the row store went back to a copy from before the restored catalog's first write. Its salvage showed rows twice that had moved from the log after the backup, and gave up nothing.

**Cause.** It goes on from the newest revision below the table's, and that was the lost catalog's last.

**Fix.** That of [B51](a-second-salvage-doubled-rows.md) gives up the rows that the table has elsewhere.

**What is left.** The lost catalog's corrections, and the rows that it wrote straight to the lane, still show. Once the restored table has been written, neither it nor such a copy knows the backup's revision.
The catalog would have to keep it. That was not tried.

**Test.** `ChangedStoresSalvageIT.aCopyOfTheRowStoreFromAfterTheBackupDoublesNoRowThatCameBack`, and the finder's script.

**Cost.** As for B51.
