# A write came before the salvage of a new lane

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: N166.

Bug N166. Found by an independent test of the operator's tools.

**How it showed.** A log gained a lane after a backup, and only that lane's records were moved and trimmed. The restored table took a write although it lacked data, and its salvage then brought nothing back.

**Cause.** A restored table's first write surveys its stores, but only the lanes that the table has.

**Fix.** It also looks at the lanes that a log has gained, as the check of a backup does.

**Test.** `OldBackupIT.aRowOfALaneThatTheLogGainedAfterTheBackupComesBackThoughAWriteCameFirst`, and the finder's script.

**Cost.** Two more questions to each log, until a restored table's first write.

**Since b0b4d68a** an export does this work of the salvage, and [the tests have changed with it](../../runs/tests-that-the-export-replaced.md).
