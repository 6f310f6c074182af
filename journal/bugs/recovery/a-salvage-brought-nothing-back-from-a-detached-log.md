# A salvage brought nothing back from a detached log

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: N240.

Bug N240. Found by an independent test of the operator's tools.

**How it showed.** The catalog and a log were lost, and the files survived. The salvage of the backup said to detach the log. After that it said "Nothing is missing", and the table had 1 of 7 rows.
The others were in a snapshot that the next discard would have freed.

**Cause.** The command looked for rows only if a store lacked something that the table showed. Without the log, none did. Writers passed the same survey, and their first write would have ended the time in which rows can be brought back.

**Fix.** Before it calls a restored table whole, the salvage tries its recovery without writing. Writers refuse while the stores have rows from after the backup whose source the table lacks (`StrandedRows`).
They cannot try the recovery itself, which needs the operator's key. So they did not wait if a log was attached again under its old name before the salvage, until [a later fix](writers-did-not-wait-for-a-salvage.md).

**Test.** `RestoredLogsIT`, the tests of a detached log, and the finder's script.

**Cost.** Such a salvage reads the origins of all the table's rows, and may stop to ask for a widened column or another store although it then finds nothing.
Between a change of a restored table's definition and its first write, each writer reads the origins of the rows that moved after the backup. Not measured.
At first the rows of a source that was attached after the backup made writers wait too, which was [N247](a-forced-salvage-doubled-rows.md).
