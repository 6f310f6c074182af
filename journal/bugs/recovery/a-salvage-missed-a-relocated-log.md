# A salvage missed a log that was relocated after its backup

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: N241.

Bug N241. Found by an independent test of the operator's tools.

**How it showed.** A local log was copied and relocated after a backup, and its former directory stayed. The salvage said "Nothing is missing", and the table had only the backup's rows.

**Cause.** The former copy was whole for the backup, so the salvage looked no further. The [notes of a table's places](a-salvage-missed-a-store-that-came-after-its-backup.md) left logs out.

**Fix.** The notes have the logs' locations, and the salvage reads them even if no store lacks anything. Without a note, its [trial](a-salvage-brought-nothing-back-from-a-detached-log.md) finds the rows that moved from positions which the former copy lacks, and asks for the new location.
`backup check` still passes at the former location, since nothing there tells of the move. [Operating](../../../docs/operating.md) now says to repeat relocations before the workers start.

**Test.** `RestoredLogsIT`, the tests of a relocated log.

**Cost.** Whoever can read a note sees where the table's logs are.
