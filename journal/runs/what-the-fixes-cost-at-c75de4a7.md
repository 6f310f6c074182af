# What the fixes cost at c75de4a7

Date: 2027-01-09. Area: queries. Status: past.

30b91500 and c75de4a7 ran in turn, three times each, on an otherwise idle machine with 32 cores of an AMD EPYC. Later fixes, such as the twins of dead files and the front's copies, are not in these figures.

```sh
bin/fedcat bench workloads/tidewater.json --warmup 8 --duration 10
bin/fedcat bench-queries tidewater --minio /path/to/minio --warm-up 25 --seconds 20 --queries 5 --statements 0.5 --no-yardstick --seed 1
```

| | 30b91500 | c75de4a7 |
|---|---|---|
| A cut at 50,000 a second, p99, ms | 3.65, 2.43, 1.88 | 1.89, 2.38, 1.96 |
| A commit, p99, ms | 14.3, 13.2, 9.7 | 9.0, 11.1, 9.6 |
| The lag of publishes, p99, ms | 9.9, 9.5, 9.3 | 7.3, 9.2, 9.4 |
| The oldest unpublished event, p50, ms | 348, 316, 312 | 498, 395, 415 |
| The same, p99 | 1,214, 487, 492 | 2,800, 2,374, 1,795 |
| A count, p50, ms | 46, 36, 38 | 45, 40, 55 |
| A group-by | 190, 137, 138 | 153, 136, 213 |
| One key | 94, 68, 71 | 97, 81, 102 |
| A `DELETE` by key, p50, s | 0.26, 0.23, 0.19 | not kept, 30.5, 7.7 |
| An `UPDATE` by key, p50, s | 0.69, 0.44, 0.32 | 34.0, 34.1, 24.0 |
| Corrections saved, of 100 a second | 100, 100, 100 | 25, 20, 90 |
| Events that left the log in those 20 s, a second | 528,000, 419,000, 519,000 | 0, 0, 543,000 |
| Processor time of the pool, s for a million events | 5.7, 5.8, 5.3 | 7.2, 7.2, 7.3 |
| Of SQL | 14.3, 9.7, 9.2 | 26.2, 22.0, 33.7 |

Each run checked about 46,000 answers, and none was wrong. The new build's figures for `loadTable` and freshness were cut off the output, and are lost.

**Statements became 35 to 130 times as slow.** They take only signed files from the cache. By the code, a corrected range of a row store has none, so each statement reads all of PostgreSQL's rows.
That was not confirmed by a profile. Skipping such ranges by their unsigned bounds would let a writer of `cache/` hide rows from a statement. Signed patches would not, and are not built. The fix stays.

**Unexplained.** In each run of the new build, 139 to 187 checks of a snapshot failed with an exception whose text was not kept. The check first waits for the statements, so it probably outlasted the retention of 30 s.
In one run three statements got no slot. In two, no hand-off of the log fell within the 20 s, though its oldest event was no older than before. No run was made without statements.
