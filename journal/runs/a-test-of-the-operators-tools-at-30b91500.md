# A test of the operator's tools at 30b91500

Date: 2027-01-09. Area: checks. Status: done.

An independent test of the unchanged programs, as separate processes on four cores. It ran about 55 directed cases and one run under faults.

## Finds

Each has a script under `harness/known-issues`, which showed it in two runs of two and passed once with `CONTROL=1`. The causes were read from the code. No fix was tried.

| Script | Class | What happens |
|---|---|---|
| leads/60 | loss | A salvage gives up rows that queries still get from the cache, and the export has none of them. |
| leads/61 | loss | The export calls a row store's new rows deleted, and leaves lost ones out of `missing`. |
| leads/63 | loss | Backups go into an empty mount point, and the collector frees what the real backup names. |
| recovery/60 | loss | The export undoes a correction that set a later column to null. |
| recovery/61 | loss | A keyed table drops an ingested row of `missing` without a word. |
| recovery/62 | loss | Relocating a restored log loses its later records. |
| core/60 | loss | The check of 3e28f9b0 passes over a notice. |
| core/61 | loss | The discard of 3e28f9b0 gives rows up uncounted. |
| leads/62 | wrong | A repeated ingest into a row store doubles rows after a restore. |
| recovery/63 | wrong | The export doubles a record that needs a widening. |
| recovery/64 | wrong | The export puts a dropped column's values in a new column of its name. |
| recovery/66 | wrong | `missing` has records of a detached log that the table never had. |
| recovery/68 | wrong | The discard overlooks a store that is attached again. |
| leads/67 | wrong | The export takes an unmounted row store for empty. |
| leads/68 | wrong | The export is empty after a drop in quarantine. |
| leads/66 | stops | `cluster up` prints URLs that no client can use, if most nodes are outsiders. |
| recovery/65 | promise | A purge succeeds while a restore keeps the row. |
| recovery/67 | promise | The check passes a table whose log the old catalog still writes. |
| recovery/69 | promise | A catalog that went back takes no backups, and reports no failure. |
| leads/64, leads/65 | promise | A lost table's hold, or one that a relocation left behind, stops trimming for good. |

## What held

- **The run under faults** had three voters, a pool, local stores and automatic backups, for about six minutes. It made 41 ingests with 18,500 confirmed rows, and 31 deletions.
  Meanwhile there were 41 relocations of all three kinds of store, 11 refused relocations to stale copies, 10 salvages that found no loss, and 18 runs of `verify`.
  The pool was killed 7 times and paused 7 times, and a voter was restarted 4 times. Three times everything was killed, and restored from the backup directory.
  A ledger judged 78 answers: no row was lost, doubled, revived or invented. The load was light, no link was cut, no export had a later row, and no fault was planted to test the ledger.
- Extreme values of 14 types came through a restore, an export and an ingest unchanged, on local stores and on Kafka, PostgreSQL and S3. Nested columns with a later field did so on local stores.
- In PostgreSQL, columns that were widened, dropped and added after the backup did no harm.
- A topic that gained a partition and lost its first records after the backup was salvaged and exported rightly.
- The cache gave no wrong answer after a salvage, a restore, or another log under a former name.
- A salvage refused an unmounted log or row store. A relocation from a disk to S3 was refused. One to another directory and back kept all rows, and a drop freed both places' data files.
- After upgrades from 3e28f9b0 and 16e4f065, old and new queries agreed. The workers of 16e4f065 did no harm, and both releases were refused a table with a layout.
- Adding, replacing and removing voters, and the runbook's steps for a lost majority, lost no commit.
- On a secured cluster, about 20 commands of tenants, before and after a restore, reached nothing beyond their grants.

## Leads not run

- leads/60 for a log that lost its first records, and leads/67 for a file store.
- recovery/60 for a dropped table, and recovery/65 for what a salvage sets aside.
- A real column named like `c4` should get the exported values of the row store's lost column 4.
- `backup export` needs `admin` on `*`, so a tenant may be able to salvage a table but not to export its rows.
- Read replicas, JWTs, renewing certificates, the skip list, `log-end`, formats 7 and 8, and a rolling upgrade under load.
- Of the earlier reports' leads: the guard under `ReturningLog`, a mover that writes into an older copy, the alerts, and the further triggers of core/01.
