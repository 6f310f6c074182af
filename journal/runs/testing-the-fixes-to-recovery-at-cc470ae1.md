# Testing the fixes to recovery at cc470ae1

Date: 2027-01-09. Area: testing. Status: past.

An independent test read the changes to recovery, purges and the catalog since 30b91500. It ran about 20 scenarios through the commands, on one voter with local stores.
Each find showed at least twice, and passed without its trigger. The scripts of recovery/46, 47 and 48 pass on 30b91500.

| Find | What happens |
|---|---|
| recovery/40 | An earlier client's `bad-records --move-to` stops the table's collection. |
| recovery/41 | The export omits the deletions of a table that was created after the backup. |
| recovery/42 | It gives such a table's dropped values to a column of the same name. |
| recovery/43 | It finds none of such a table's rows after a second restore. |
| recovery/44 | A purge succeeds while a kept file has the row under its former origin. |
| recovery/45 | Erasing a former location's metadata, as the guide to purges says, breaks the table. |
| recovery/46 | After a repeated relocation, confirmed deletions are under `other`. |
| recovery/47 | The export doubles a repeated load of a table without a key. |
| recovery/48 | A repeated load revives a deleted row, and the export does not list it. |
| recovery/49 | The export calls a live row of a replaced log deleted. |

## What held

- A voter's disk was put back after a DELETE. The collector and a load refused, and the export listed the row.
- Two purges ran beside a pool, ingests and loads. All 214 reads through the front were right, as checked against 150 confirmed rows and 8 deletions.
- Purges after a widening and a dropped column, and of every row.
- An upgrade from level 13 with a log that was attached again, then a repeated load, a relocation, a restart and a restore.
- Statements, an ingest and a folder of 30b91500 on loaded rows at level 14. Its export was told to upgrade.
- The names of logs, the check of a shared log, the salvage of lost graves, and the discard of a later table.

## Leads

- On a catalog that went back, `purge` said "Erased 0 dead rows" and exited with 0, with only a warning. It was seen once.
- A relocation's documented copy leaves `fedcat-tables/` out, so a later table may not be found.
- A purge probably does not search the files of a lost table of the same name.
- `backup check` of 30b91500 notes no beginning of a restore, which should give recovery/46 too.

Not tried: grants of pools, REST catalogs, replay of level 11, budgets, `--new-from`, authors in keyed tables, `up --restore`, `backup create --copy`, loads after a salvage,
failed uploads of bad records, Kafka, S3, PostgreSQL, and several voters under faults.
