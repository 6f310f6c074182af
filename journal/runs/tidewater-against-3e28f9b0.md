# Tidewater: a52c9bd0 against 3e28f9b0

Date: 2027-01-09. Area: queries. Status: past.

a52c9bd0 ("new") met the targets for `loadTable`, freshness and processor time in all three runs, and no request failed. It missed 11 of the 15 targets for queries. 3e28f9b0 ("old") collapses under this load.

One VM with 32 cores of an AMD EPYC and 128 GiB ran everything. The commits ran in turn, old first, under the new one's harness. With the checkouts in `old/` and `new/`, run this in each:

```sh
timeout -k 10 190 ../new/bin/fedcat bench-queries tidewater --fedcat "$PWD/bin/fedcat" \
  --minio /path/to/minio --warm-up 30 --seconds 30 --queries 2
```

[The earlier comparison](tidewater-against-3e28f9b0.md) had 5 queries a second and a window of 40 s, so its figures are not comparable.
Only the end of each report was kept, which lost the seeds and the old times of `loadTable` and freshness. An empty cell is unknown.

| | Old 1 | New 1 | Old 2 | New 2 | Old 3 | New 3 |
|---|--:|--:|--:|--:|--:|--:|
| Wall time, s | 191, **unfinished** | 134 | 165 | 128 | 168 | 126 |
| The machine's processor time, s | 3,720 | 1,185 | 3,494 | 1,130 | 3,473 | 1,195 |
| Its cores waited for the host's, s | **360.5** | 2.2 | 13.7 | 6.0 | **147.4** | 10.7 |
| The producers' lateness, p99 ms (target: 100) | | 11.8 | | 15.4 | **267.3** | 19.1 |
| Events acknowledged a second | | 400,029 | 399,952 | 399,936 | 400,540 | 400,017 |
| Events that left the log a second | | 348,002 | 281,802 | 321,598 | 201,391 | 637,598 |
| `loadTable`, median; p99, ms (target: p99 of 50) | | 2.3; 29.3 | | 2.1; 31.7 | | 2.5; 33.0 |
| Freshness, median; p99, ms (target: p99 of 1,000) | | 323; 484 | | 301; 495 | | 355; 603 |
| The pools and the front, s for a million events (target: 8) | | 5.8 | 23.7 | 5.9 | 21.6 | 7.3 |
| The SQL server, s for a million events | | 3.8 | 26.7 | 3.7 | 25.6 | 3.8 |
| The catalog, the same | | 2.5 | 1.8 | 2.5 | 1.7 | 2.6 |
| Failed calls of `loadTable` | | 0 | 39,892 | 0 | 46,195 | 0 |
| Failed queries; probes of freshness; checks of a snapshot | | 0; 0; 0 | 104; 149; 1 | 0; 0; 0 | 107; 179; 0 | 0; 0; 0 |
| Answers checked; wrong | | 61,766; 0 | 20,717; 0 | 61,748; 0 | 14,380; 0 | 61,935; 0 |

**Old 1 and Old 3 had a starved host, so the second pair is the fairest.** The time limit ended Old 1 before its report, and Old 3's producers were late.
The catalog uses more processor time than before. No run says why. In two new runs, fewer events left the log within the window than entered it.

## Queries

Each cell has the median and p95 in ms, and then their targets, which follow plain DuckDB's times in that run. Bold is missed. Each kind had only 12 queries, so its p95 is its maximum.

| | New 1 | New 2 | New 3 |
|---|---|---|---|
| A count | 32.4, **324.1** (52.1, 52.8) | 31.1, 43.5 (52.0, 52.7) | 33.5, 45.9 (52.1, 52.5) |
| The last 30 s | 67.2, **86.6** (75.0, 81.1) | 70.0, **91.5** (74.1, 84.3) | **73.8**, **101.1** (72.4, 80.9) |
| A group-by | 90.9, 111.3 (100.4, 115.0) | 93.4, **118.1** (101.0, 114.8) | **102.3**, **127.5** (97.8, 109.3) |
| An old range | 50.6, **82.0** (65.2, 81.4) | 48.2, **393.3** (66.4, 74.4) | 58.5, **80.0** (66.1, 79.9) |
| One random key | 73.2, 86.7 (95.6, 110.1) | 78.3, **105.1** (93.4, 102.9) | 71.2, **167.2** (90.7, 101.4) |

The few queries that the old build answered took 41 to 71 s in Old 2, and 76 to 83 s in Old 3.

The catalog's own benchmark was not run.
