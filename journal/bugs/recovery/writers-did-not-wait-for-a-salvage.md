# Writers did not wait for a salvage

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: N244, N245, N246.

Bugs N244, N245 and N246, which the fixes of [a detached log](a-salvage-brought-nothing-back-from-a-detached-log.md) and [a relocated one](a-salvage-missed-a-relocated-log.md) left open.

**How it showed.** A restored table's first write ends the time in which a salvage brings rows back, and the next discard frees them.

- N244. A local log was relocated after the backup, and its former directory stayed. The check passed, a mover wrote, and the salvage found nothing missing. The table had 2 of 5 rows.
- N245. A lost log was detached, and a new one was attached under its name. An ingest wrote, and the salvage found nothing missing. The table had none of the 6 rows that had moved.
- N246. The writers' check reads only the fullest snapshot, and could miss rows that are only in a smaller, later one. This comes from reading the code, and no test shows it.

**Cause.** `StrandedRows` asked only whether the table had a source of the name that a row came from, and read nothing while the table had the backup's definition.

**Fix.** Writers also wait for a row that moved from a position which its log does not reach, or from the name of a log that was attached since the restore.
The salvage that they ask for then says to relocate or detach that log.

**Test.** `RestoredLogsIT.aWriteAtALogsFormerLocationStrandsNoRow` and `rowsOfADetachedLogComeBackThoughAnotherHasItsNameAndPositions`, which fail without the fix, and the scripts that first showed the two bugs.

**Cost.** Until a restored table's first write to a row or file store, each writer, and each ingest into its log, reads the origins of the rows that moved after the backup. That is now so for every restored table. Not measured.
An ingest into a log therefore looks once for each definition of the table, and no longer for each batch.
Writers may also wait for a needless salvage if the same log was detached and attached again, or if each of its fields was set anew.

**What is left.** `backup check` still passes at a log's former location. Writers do not wait there if the later records have reached neither a snapshot nor a row store, and so are still in the new directory,
or if producers have filled the former copy up to the same positions. [Operating](../../../docs/operating.md) still says to repeat relocations first. N246 is open: no fix or test was tried.

**Since b0b4d68a** an export does this work of the salvage, and [the tests have changed with it](../../runs/tests-that-the-export-replaced.md).
