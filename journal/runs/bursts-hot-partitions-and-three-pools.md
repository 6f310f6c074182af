# Bursts, wide records, hot partitions and three pools

Date: 2027-01-08. Area: workers. Status: open.

These are single runs of ba963e03 on a VM with 32 cores of an AMD EPYC. **Its host was starved, so most are void.** No answer was wrong in a run that ended.

## Tidewater at 400,000 events a second

Each is `bench-queries tidewater --warm-up 28 --seconds 24 --queries 5 --no-yardstick`, on MinIO.

| | `--bursts` | `--extra-columns 16` | `--hot-partitions 3` | `--pools 2 --fault freeze-leader` |
|---|--:|--:|--:|--:|
| The cores waited for the host's; their processor time, s | 604; 1,210 | 523; 1,569 | 343; 1,103 | 1,027; 1,054 |
| The producers' lateness, p99 s | **47** | **63** | 0.05 | **62** |
| `loadTable`, p99 ms | 336 | 398 | 78 | 1,463 |
| Freshness, p50; p99 s | 2.2; 8.2 | 4.7; 34 | 0.4; 1.3 | 7.9; 28 |
| The oldest unpublished event, p50 s | 17 | 38 | **14** | 38 |
| The pools and the front, s for a million events | 11.0 | 14.7 | 11.4 | 10.2 |

Only the third had its load on time. It shows a gap that freshness hides, since a probe picks any of 256 partitions: some lanes stayed 14 s behind.

From the code, a lane got at most a quarter of a fetch, which is 3 MB a round in a backlog. The three hot lanes are neighbours, so they also shared one fetch.
The commit 94a0663f lets a lane fill up to three quarters, by its share of what waits, and divides the lanes among fetches by their lengths too.
Tests show both effects. [It is in use](../bugs/workers/hot-lanes-got-too-little-of-a-round.md), but **its gain in this scenario has not been measured.**

The [4.5 s of a frozen leader](../decisions/a-heavy-table-changes-hands.md#first-runs) also came from a run with late producers, which had 8.3 s before the fault. So that figure still has no valid run.

## One pool and three

`bench-queries log-to-files --warm-up 40 --seconds 25 --leave 2 --pool-cores ...` ran with one pool and with three side by side, on separate cores.

| Pools | Cores each | Offered, a second | Published in the window | The pools' s for a million | The last event was in a file after, s |
|--:|--:|--:|--:|--:|--:|
| 1 | 1 | 200,000 | 232,000 | 4.9 | 35.6 |
| 3 | 1 | 480,000 | 777,000 | 1.8, 2.1 and 2.0 | 4.3 |
| 1 | 2 | 500,000 | no report in 135 s | | |
| 3 | 2 | 1,200,000 | no report in 135 s | | |

The first two had waits of 129 s, and the others of 941. Both were catching up from a cold start, with their pools' cores about full. So the pools were the limit, and not the stores or the load.
Three pools carried 2.4 times the load of one, and published 3.4 times as fast. That is one run, and a backlog's large rounds are cheaper than a steady load's.

`log-to-files` was not run in turn with its `--sink`, for lack of quiet cores.
