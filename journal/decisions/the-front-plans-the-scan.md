# The front plans the scan

Date: 2027-01-10. Area: queries. Status: in use.

**Problem.** A stock engine's `loadTable` waits for a head and an upload after each change, and then the engine reads every manifest: 0.9 s in Iceberg's Java library at 300,000 files, and 32 s in PyIceberg.
Iceberg skips a manifest only by its partitions, and a file with late rows has no one partition. So no layout helps.

**Choice.** A caller who sends `fedcat-planning: front` gets a snapshot that follows from the cut alone, and asks the front for its files by `planTableScan`.

| Question | Options | Chosen, and why |
|---|---|---|
| When are a version's files found? | For every version, in turn. It never caught up after a slow one, in a prototype<br>Only when a plan asks. Rare plans would always be cold<br>Loads drive the usual queue, which may pass versions over | The third. A version that was passed over, or loaded elsewhere, is extended from the one before it, or else searched for under a pin. No load ever waits for a store |
| What rules files out? | Iceberg's evaluator, over decoded manifests<br>fedcat's own `Filter`, over the manifests' outlines | The second, which SQL uses too, so its work does not grow with history. Tasks then have no bounds, and Spark reads the files for `min` and `max` |
| Which conditions count? | All that parse<br>Comparisons of exact types | The second. JSON loses a float's width, and a wrong residual would make Spark skip row groups |
| A scan that names no snapshot | Plan the newest cut<br>Refuse | Refuse. That cut may have other columns than the loaded one. This shuts Spark 3.5 out |
| A large plan | Pages<br>One reply | One, within a sixteenth of the heap. Two fronts may have the same rows in different files, so pages would need state |

A plan waits until the delete files and the front's own data files that it names are durable, and for no others.
A load does not know yet whether the table holds a value that Flink or Trino gets wrong, so it refuses both.

**Wrong guess.** I expected Spark's executors to open the metadata file, as [an earlier entry](a-snapshot-costs-only-its-change.md#the-floor) says, and had planned to write it beside the plan. Spark 4.1.1 never does for a plain scan.

**Tests.** `PlannedScansLongIT` is the differential test on stock Spark, with deleted rows in every step. `StockEnginesLongIT` reads so while rows move and the front is killed. The simulation's `BusyFront` judges plans, also of versions that were passed over.

## Measured

One run of `bench-queries tidewater --history-files 300000 --dead-rows 1000 --queries 2 --plans 10 --front-plans`, for 40 s after 35, on a VM of 32 cores with MinIO and S3's delays.
**It is void:** the VM's cores waited 1,284 s for their host in a run of 267 s, and the load was late. 77,500 answers were checked, and none was wrong.

| | Found | Target |
|---|--:|--:|
| A front's first right answer, s | 11.2 | 15 |
| `loadTable`, p50; p99; most, ms | 24; 258; 380 | p99 10: **missed** |
| Load and plan of the last minute, p50; p99, ms | 70; 342 | p99 100: **missed** |
| The `loadTable` after a `DELETE`, by manifests, s | 0.43 | 1 |

Such a load asks no store, so its time should be the cut's and the wait for a core. That was not profiled. Two more runs, by manifests and with `--attached`, were cut off at 330 s without a report.
