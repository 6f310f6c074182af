# What the fixes cost at b7f3da4d

Date: 2027-01-09. Area: queries. Status: past.

30b91500 and b7f3da4d ran in turn, three times each, on a machine with 32 cores of an AMD EPYC that ran nothing else. In the first pair its cores waited 128 and 81 s for the host's, and in the others 5 to 24 s.

```sh
bin/fedcat bench-queries tidewater --minio /path/to/minio --warm-up 25 --seconds 20 --queries 5 --statements 0.5 --no-yardstick --seed 1
```

| | 30b91500 | b7f3da4d |
|---|---|---|
| `loadTable`, p99, ms | 385, 63, 54 | 121, 78, 56 |
| From an acknowledgement to an answer, p50, ms | 1,086, 375, 399 | 625, 492, 457 |
| The same, p99 | 1,951, 514, 594 | 2,730, 1,042, 650 |
| The oldest unpublished event, p99, ms | 14,253, 738, 559 | 2,851, 816, 489 |
| A count, p50, ms | 91, 48, 40 | 134, 87, 55 |
| A group-by | 448, 164, 140 | 420, 255, 258 |
| A `DELETE` by key, p50, s | 1.42, 0.22, 0.31 | 1.14, 0.67, 0.47 |
| An `UPDATE` by key, p50, s | 1.51, 0.44, 0.49 | 1.32, 0.56, 1.09 |
| Corrections saved, of 100 a second | 70, 100, 100 | 115, 100, 100 |
| Events that left the log in those 20 s, a second | 325,000, 497,000, 355,000 | 485,000, 526,000, 0 |
| Processor time of the pool, s for a million events | 8.1, 5.6, 6.7 | 7.9, 7.8, 8.3 |
| Of SQL | 16.3, 12.8, 10.1 | 18.0, 14.1, 11.7 |

Each run checked about 46,000 answers, and none was wrong. No check of a snapshot failed.

Signed corrections ended [the statements of half a minute](what-the-fixes-cost-at-c75de4a7.md). In the two calm pairs, queries take 1.4 to 1.8 times as long as at 30b91500, probably since they check signatures and ask the row store. That was not profiled.

**Unexplained.** In one run no hand-off of the log fell within the 20 s, as in two runs at c75de4a7. Hand-offs are 30 s apart, so that can be chance, but it has not happened in six runs of 30b91500.

An earlier try at af069b03 lost its figures to a wrong filter of the output.

## The catalog alone, at 589b3f6b

`bin/fedcat bench workloads/tidewater.json --warmup 8 --duration 10` ran in the same way. No cut failed or was wrong, and there was no election.

| p99, ms | 30b91500 | 589b3f6b |
|---|---|---|
| A cut at 50,000 a second | 3.39, 2.26, 2.13 | 3.68, 2.19, 1.94 |
| A commit | 15.6, 11.8, 10.4 | 14.7, 11.5, 10.2 |
| The lag of publishes | 15.9, 9.6, 9.0 | 9.9, 9.4, 9.1 |
