# The operator's tools at b23ec63d

Date: 2027-01-09. Area: testing. Status: past.

An independent test followed the guides through the command line, on catalogs of one node. It ran about 45 scenarios, ten of them on PostgreSQL and MinIO.
Eight were random histories with two restores and a purge each, and four were random salvages. Each find has a control that passes.

## Finds

| Id | What |
|---|---|
| `inputs/43` | A spaced CSV's ingest is doubled across the upgrade from 30b91500. |
| `inputs/44` | A linked file is loaded twice. 30b91500 loaded it once. |
| `inputs/45` | A repeat with the rest of a directory doubles rows. |
| `recovery/87` | A collector keeps again what was discarded after a salvage. |
| `recovery/88`, `recovery/89` | Bad records from after the backup are deleted unseen, or never shown. |
| `recovery/91` | Without a key, an updated row is in `deleted` but not in `missing`. |
| `recovery/92` | `verify` refuses a table in quarantine. 30b91500 did not. |
| `recovery/93`, `recovery/95`, `recovery/97`, `recovery/98` | For a table that was created after the backup, a repeated ingest doubles, a purge passes kept rows, a relocation leaves them behind, and relative locations hide them. |
| `recovery/94` | A salvage stops the loads of a table without a log. |
| `recovery/96` | A second restore exports discarded rows again. |
| `recovery/99` | A repeated load revives a deleted row unnoticed. |

## What held

- Loads across the upgrade, `--copies`, `--again`, cycles of links, and three loads at once. Four Parquet ingests across the upgrade doubled nothing.
- Ingests into a log and into PostgreSQL, and a load into MinIO, each had exactly their 240,000 rows after 34 kills in all.
- The index of pandas, a job that reuses its file, and a row store's ingest after a restore of a backup that has the table.
- `backup_dir` when unmounted, upgraded and gone back, and `up --restore`.
- `verify` and `changes` after salvages. Twins of dead files. Columns across three restores. An export of twelve types.

## Leads

- After a restore by 30b91500, this release's export lists the deleted rows under `other`, where that release had `deleted`.
- `bad-records --move-to` an existing file fails with only the file's name.
- After a directory's column is renamed and dropped, a repeated load takes two loaded files for copies.
- Not tried: loads of several commits, Kafka, secured clusters, kills during a discard or a salvage, and `backup_dir` on several voters.
