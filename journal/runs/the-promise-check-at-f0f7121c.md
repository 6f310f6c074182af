# The promise check at 52fa84f1 and f0f7121c

Date: 2027-01-09. Area: testing. Status: past.

A tester who wrote none of the product ran the recorders on new seeds. **No promise was found broken, but the check of a busy front cannot tell.**
The runs were few and short, and up to three jobs shared four cores. No run was repeated.
Between the two commits, only the code of the stores' cache, dead rows and Iceberg snapshots changed. That includes a52c9bd0, the fix of a row that a busy front showed twice.

The rows checker gained two options, and its judge is unchanged. `--minio` keeps the files in S3, whose server is killed, frozen and cut off.
`--busy-fronts` asks both fronts without pause for the two tables whose rows go from the log through the row store to files.

## The runs

| At | Run | Seed | Recorded | Faults | Violations |
|---|---|---|---|--:|--:|
| 52fa84f1 | `torture --scenario edits --seconds 70` | 1595726553 | 39,836 operations | 10 | 0 |
| 52fa84f1 | `torture --idle-tables 40000 --secured --replicas 1 --seconds 70 --faults crash-in-snapshot,crash-in-snapshot-install,empty-disk,old-disk,kill-in-copy,kill,replica-left-behind` | 11888 | 69,308 operations | 5 | 0 |
| 52fa84f1 | `rows/run --stores real --minio MINIO --busy-fronts --segments always --seconds 70` | 98781 | 180 answers (98 by a front), 67 ingests, 18 changes | 18 | 0 |
| f0f7121c | `rows/run --busy-fronts --segments always --seconds 40 --faults node,delete_cache,kill` | 3012 | 200 answers (147 by a front), 21 ingests, 25 changes | 19 | 0 |
| f0f7121c | `torture --beside JARS_OF_3e28f9b0 --beside-level 11 --replicas 1 --seconds 45` | 18247 | 107,671 operations | 6 | 0 |
| f0f7121c | `torture --scenario edits --seconds 45` | 7120 | 28,641 operations | 5 | 0 |

In seed 98781, S3 was killed, frozen and cut off once each. Three other faults hit the unused local file store, and did nothing. All 13 planted errors were reported.

**Seed 98781 did not find the doubled row, though its code still had that bug.** Each of the four threads that keep the fronts busy got only 25 to 61 snapshots in 170 s,
and a table is busy after 32 requests in a row. So a clean run of this size says little about that kind of bug.
In seed 3012 they got about 118 each in 100 s. It too reported all 13 planted errors. Twelve of its reads through a front failed on a missing file, which the judge allows after a deletion of the cache.

## The promises

"Held" means that these records show no violation. The numbers are those of [promises.md](../../docs/promises.md).

| Promise | Result |
|---|---|
| A saved commit is kept and in every later cut. Any other applies fully or not at all (1, 6) | Held. No power was lost, so syncs were not covered. |
| A cut is one version, with each row once under one schema (2) | Held, at 52fa84f1 also on Kafka, PostgreSQL and a failing S3. |
| Versions are ordered and never go back; history (3, 7) | Held. |
| A superseded claim is refused (4) | Held. |
| Nothing is served without a majority, and pinned cuts stay readable (5) | Held, with pins of seconds. The ten minutes were not covered. |
| Bad input (8) | Not covered. |
| Old and empty disks (9.1, 9.2) | Held at 52fa84f1, with snapshots of 40,000 tables, in five faults. The rest of 9 was not aimed at. |
| Read replicas answer as voters do (10) | Held, with one replica. |
| Keys and grants take effect at once | Held at 52fa84f1. The SQL server's grants were not covered. |
| Backups and restores (11) | Not covered. |
| Mixed releases (12) | Held for 12.1, beside 3e28f9b0 (level 11). Levels 12 and 13, and the refusals of 12.2 and 12.3, were not covered. |
| Statements and keyed tables (13.1 to 13.3, 13.7, 13.8) | Held. |
| `purge`, `changes` and bad records (13.4 to 13.6) | Not covered. |
| The front and the SQL server give one whole cut | Held. |
| The same for a busy front while rows move into a row store; busy logs | Cannot tell. No answer was wrong, but see above. |
| A log's fields, nested columns, attached tables, loads and layouts | Not covered. |

No run had the brief's rates, and `harness/promises/run` was not run.
