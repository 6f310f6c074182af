# The core under faults at 30b91500

Date: 2027-01-09. Area: checks. Status: done.

An independent test of the catalog and its workers on Kafka, PostgreSQL and MinIO, on four cores of a busy machine.

## What ran

| Run | Faults | Rows sent | Answers judged | Result |
|---|---|---|---|---|
| The checker for real stores, always with segments | 30 | 1.13 million | 640 | One collector was late |
| `crossing`, all targets | 21 | 0.31 million | 405 | Clean |
| `crossing`, one pool that is never restarted | 71 | 2.07 million | 1,040 | One collector was late |
| `crossing`, aimed at pools and voters | 50 | 1.40 million | 1,220 | Clean |
| `harness/promises/local.py`, secured, one replica, seed 4041 | 38 | | 86,569 calls | Passed |

`harness/known-issues/faults/checker/crossing` adds two tables to that checker. They get transactions, aborted ones, bad records, and the keys of columns that are yet to be added.
It also follows their changes (569 runs), reads pinned versions twice (101), deletes the cache, and cuts the pools' links to the catalog.
Each of its runs caught all 26 planted errors. `mutate.py` caught 31 of its 32 planted errors, and was stopped for time before the last.

The records of rows were checked for P2, P4, P8, P13 to P15, P17, P20, P31, P33, P35, P37, P38, P50, P51, P61, P72, P86 to P89, P93 to P95, P100, P102, P103, P109, P115, P116, P128, P134, P140 and P141.
The catalog's record was checked for the list in `harness/promises/PROMISES.md`.
Not checked: the times of P65, P66, P73 and P77, P52 to P60, P62 to P64, P69 to P71, repeated ingests, what a purge leaves, attached tables, plugins, restores and upgrades.

## What held

No row was lost, doubled or revived, no value changed, and no process ended by itself. No publisher, mover or corrector stopped for good.

Twice a topic was not trimmed within 130 s. Both were trimmed within 25 s more. That table's collector rounds began 70 to 120 s apart.
A dump showed one in `Orphans.deleteSuspects`, which lists the fences before each deletion. Collectors also get only 5% of the cores.

## Finds

Each showed at least twice, and passed without its trigger. rows/42 showed in only two runs of three. The checker met rows/47, and an earlier test rows/48. The others came from reading.

| Script | What happens |
|---|---|
| faults/45 | [A failed upload lost bad records](../bugs/workers/a-failed-upload-lost-bad-records.md) |
| faults/42 | [A late read doubled a key](../bugs/workers/a-late-read-doubled-a-key.md) |
| rows/40 | [An added column showed a dropped one's values](../bugs/catalog/an-added-column-showed-a-dropped-ones-values.md) |
| rows/46 | [An updated row was listed as a bad record](../bugs/workers/an-updated-row-was-listed-as-a-bad-record.md) |
| rows/49 | [A small file of corrections ended every pool](../bugs/workers/a-small-file-of-corrections-ended-every-pool.md) |
| rows/48 | [Long lists in many lanes ended the front](../bugs/queries/long-lists-in-many-lanes-ended-the-front.md) |
| rows/44 | [A truncated log could not be attached again](../bugs/stores/a-truncated-log-could-not-be-attached-again.md) |
| rows/41 | [A user's own corrections starved a statement](../bugs/catalog/a-users-own-corrections-starved-a-statement.md) |
| rows/42 | [A slow statement gave up its claim](../bugs/workers/a-slow-statement-gave-up-its-claim.md) |
| rows/43 | [Schema changes starved a statement](../bugs/workers/schema-changes-starved-a-statement.md) |
| rows/47 | [A rename of another column failed an UPDATE](../bugs/queries/a-rename-of-another-column-failed-an-update.md) |

Not found: a further way for a cached file to lack rows, a row that `changes` misses, or workers that stop for good after a fault.

## Leads

- Renames without a pause got 697 replies of "the leader is short of memory" from a voter of 256 MiB with one tiny table. `HeapLimiter` charges each 4 MiB, and then refuses all commits and claims.
- A collector passes over the log if the schema changes during its round. Steady changes should thus stop trimming. One try did not show it, since those refusals paused the editor.
- By reading, `CopyProofs.note` lets a paused collector replace a newer proof with its older one.
- By reading, `ChunkSchema` does not name the record format, so a refused publish's segment may outlive `table upsert --debezium` or `--off`.
- By reading, `ManifestCache.get` loads under a lock of a map that all tables share, and a hung `TableCache.render` blocks its replacement.
- Not run: `changes --parquet` across a power cut, since `ParquetOutput` has no sync; structs nested 32 deep; the further triggers of core/01.
