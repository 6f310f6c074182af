# The promise check at f3bad13e, with attached tables and old backups

Date: 2027-01-08. Area: testing. Status: past.

An independent tester followed the guides by script on Kafka, PostgreSQL and MinIO, from 780eb8d4 on. The same tester fixed finds 1 and 2, and then ran the checkers at f3bad13e, once each, on four cores of a busy machine.

| Run | Seed | Recorded | Faults | Violations |
|---|---|---|--:|--:|
| `harness/rows/run --scale 10 --seconds 75` | 192000 | 251 answers, 148 ingests, 256 changes. All 13 planted errors were reported | 21 | 0 |
| `local.py --seconds 70 --voters 5 --zones`, with the standard five-voter faults | 192001 | 38,403 calls | 7 | 0 |

## The finds

1. **[A field that an owner had dropped from a struct still showed.](../bugs/stores/a-dropped-inner-field-still-showed.md)** Fixed. Its test fails at 780eb8d4.
2. **[A field of a struct that some file lacks broke DuckDB's database,](../bugs/queries/a-field-of-a-later-struct-broke-duckdb.md)** in fedcat's own tables too. Fixed. Its test fails at 780eb8d4.
3. **A keyed table that has lost a dead file and unpublished records can be neither salvaged nor exported.** It is open, as T2. The salvage resolves the records that it publishes, which needs the dead file.
   After `table upsert --off` and a salvage, the export had all 76 live rows, among 10 dead ones. A fix that published only the lost positions failed, because a publish needs a revision and those have none.
4. **A column that is added to a followed table stays null,** though the owner has it. `--replace --map` reads it. The guide now says so.

Lesser ones, all open, and each an error rather than a wrong answer:

- A field of Iceberg's type `fixed[N]` cannot be attached to a `binary` column.
- An attachment ends with a stack trace if a table on S3 lists a local file.
- After `add_files`, a rename, and a new column of the old name, the front calls the sound file's footer damaged.
- A manifest whose `equality_ids` are longs, as in PyIceberg 0.11's schema, stops the following. PyIceberg writes no such deletes by itself.

Since then, `fixed[N]` and long `equality_ids` are read, and `fedcat bad-records` lists its records without a lost dead file (T1). The other two, and T2, are still refused, but with their cause and the way on.
T2's salvage could publish its records unresolved, but their keys would then show twice if the dead file were put back.

## What held by script

- **Other writers.** Fifteen types, flat and nested, from PyIceberg, PyArrow in three settings, Polars, and DuckDB in two. All went through `fedcat sql` and the front, and 8 of the 14 tables through the SQL server.
  PyIceberg turns a null map of structs into an empty one, with or without fedcat. So six tables differed from their input through the front. Three of them were made again and compared with PyIceberg's own reading, and agreed.
- **Following,** behind a stand-in catalog: 31 steps with position deletes, overwrites, `add_files`, a new partition spec, renames, widening, rollback and expiry, against PyIceberg. Two of three sequences ended early, by errors on the owner's side.
  Five rounds of equality deletes agreed with a model.
- **A recent backup.** A plain, an edited and a keyed table were exactly its version. The later rows came back by the log, the export and an ingest, and later statements were in `other` and `deleted`.
- **A backup whose data was collected.** All three stayed in quarantine with the reason. The plain table came back exactly. The edited one's live rows were all in `other`, and after its salvage, which exits with 1, it reads as empty. The keyed one is find 3.
- **A keyed table** of 167,522 records, with pools killed or frozen 8 times: 21 answers through the front, and a copy kept by 21 runs of `fedcat changes --deletes`, agreed with a model.
- **The 27 reported reproductions,** while the fixes were being built: 24 are correct, and the three that are known to fail still do. One ran twice, because an edit had broken its build.

## Not checked

An owner's deletion vectors, a real REST catalog and its credentials, following on S3, Spark and Trino, a restore under faults, `backup discard`, and what the fix of find 2 costs.
