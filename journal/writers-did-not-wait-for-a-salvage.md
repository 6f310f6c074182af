# Writers did not wait for a salvage

Bugs N244, N245 and N246, which the fixes of [a detached log](a-salvage-brought-nothing-back-from-a-detached-log.md) and [a relocated one](a-salvage-missed-a-relocated-log.md) left open.

**How it showed.** A restored table's first write ends the time in which a salvage brings rows back, and the next discard frees them.

- N244. A local log was relocated after the backup, and its former directory stayed. The check passed, a mover wrote, and the salvage found nothing missing. The table had 2 of 5 rows.
- N245. A lost log was detached, and a new one was attached under its name. An ingest wrote, and the salvage found nothing missing. The table had none of the 6 rows that had moved.
- N246. The writers' check reads only the fullest snapshot, and could miss rows that are only in a smaller, later one. This comes from reading the code, and no test shows it.

**Cause.** `StrandedRows` asks only whether the table has a source of the name that a row came from, and reads nothing while the table has the backup's definition.

**Open.** No fix has been tried yet. The scripts of N244 and N245 are in `harness/known-issues/operators`. Repeat relocations and run the salvage before the workers start, and attach a log again only afterwards.
