# The five queries at 92a79fe9

Date: 2027-01-08. Area: queries. Status: past.

`bench-queries tidewater --queries 5 --warm-up 28` on MinIO and 32 cores, at 400,000 events a second, with [one runner](../decisions/one-runner-for-a-credential.md) on G1. The host was contended in five of the six runs. None of 391,000 answers was wrong.
No older commit ran in turn, and this one has other changes too.

| p50 / p95 in ms | 35 s | 35 s | 70 s | The last run's target |
|---|--:|--:|--:|--:|
| A count | 33 / 48 | 34 / 85 | 29 / 55 | 52 / 52 |
| The last 30 s | 74 / 107 | 76 / 109 | 62 / 89 | 73 / 93 |
| A group-by | 103 / 157 | 99 / 124 | 87 / 122 | 108 / 138 |
| An old range | 61 / 111 | 63 / 71 | 45 / 64 | 65 / 73 |
| One key | 71 / 89 | 72 / 96 | 62 / 79 | 102 / 114 |
| Freshness, p99 | 610 | 780 | 686 | 1,000 |
| The SQL server's memory in MiB, from and to | 1,300-1,358 | 1,329-1,583 | 1,399-1,486 | flat |
| Its processor seconds for a million events | 7.8 | 5.6 | 5.5 | |
| Seconds that the virtual cores waited for the host | 152 | 84 | 2 | |

**The target is missed:** the median is within its run's target in 14 cases of 15, and p95 in 8. No run lasted 15 minutes, so flat memory is not shown.

In the last run a group-by took 2 ms to parse, 1 for its cut, 6 for the trial plan, 3 for cached files, 3 for its view, 2 for stored files and 58 to run, where plain DuckDB took 38. The longest waits, of 115 to 535 ms, were all for stored files, presumably a hand-off's.

The other three runs were worse than their like on a quiet host, an hour before. **I could not tell the host's share from a regression.**

| Run | Result | Before | Waited for the host |
|---|---|---|--:|
| `--clients 8` | 44 queries a second against 106: missed. At rest, 80 against 79 | 84 against 130 | 211 s |
| `--fault kill-sql`, the build's first run | new events hidden for 17.4 s | 5.2 s | 222 s |
| `--fault freeze-sql --sql-servers 2` | 4.1 s | 3.2 s | 167 s |

The classes may not have been recorded yet at that kill. **Warming up the code for S3 and manifests showed no gain:** the second server's first query still took 1.2 s for the cache's index and 0.4 to 0.6 s for manifests.
