# What the fixes cost at aa6b2413

Date: 2027-01-09. Area: queries. Status: past.

30b91500 and the new code ran in turn, three times each, on 32 cores that ran nothing else. No answer was wrong.

## Tidewater's cuts

`bench workloads/tidewater.json --warmup 8 --duration 10`. The new code was c455a0be, which has the same catalog. No cut failed.

| | 30b91500 | New |
|---|---|---|
| A cut, p50, ms | 0.67, 0.63, 0.65 | 0.66, 0.65, 0.61 |
| A cut, p99, ms | 3.65, 1.90, 2.03 | 2.46, 2.04, 2.54 |
| A commit, p99, ms | 15.0, 10.2, 10.2 | 11.5, 10.4, 11.1 |
| The lag of a publish, p99, ms | 12.2, 9.5, 11.2 | 14.1, 9.2, 8.8 |
| The nodes' cores | 5.1, 5.0, 5.0 | 5.1, 5.1, 5.1 |

These show no cost. The checksums of grants and keys are not on this path, since the nodes had no security.

## Tidewater whole

`bench-queries tidewater --minio ... --warm-up 25 --seconds 20 --queries 5 --statements 0.5 --no-yardstick --seed 1`.

| | 30b91500 | aa6b2413 |
|---|---|---|
| The cores' wait for their host, s | 41, 1, 20 | 34, 46, 75 |
| `loadTable`, p99, ms | 72, 47, 48 | 65, 73, 75 |
| From an acknowledgement to an answer, p50, ms | 463, 369, 343 | 474, 436, 527 |
| The same, p99 | 813, 553, 480 | 873, 1,071, 890 |
| A `DELETE` by key, p50, ms | 441, 326, 441 | 695, 705, 644 |
| An `UPDATE` by key, p50, ms | 791, 646, 676 | 1,105, 1,000, 843 |
| A count, p50, ms | 59, 41, 44 | 79, 61, 92 |
| A group-by, p50, ms | 184, 139, 139 | 305, 302, 323 |
| Processor time of the pool for a million events, s | 7.3, 6.5, 5.6 | 7.4, 10.2, 9.2 |
| Events that left the log, thousands a second | 389, 308, 398 | 391, 274, 0 |

The new code had more contention, but the first pair had about the same, and there too its statements and queries were slower. So that cost is real, and is the sum of all fixes since 30b91500.
[Longer runs without statements](seven-minutes-of-tidewater-at-e5eb667c.md) put the pool's at 40%, a count's at 45% and a group-by's at 8%.

Hand-offs come every 30 s, and the last run's window of 20 s held none. In those longer runs, the log emptied as fast as it filled.
