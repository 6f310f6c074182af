# A killed pool at 400,000 events a second, and a survey

Date: 2027-01-08. Area: queries. Status: past.

## A killed pool: 43dee6c6 against a645135f

One VM with 32 cores of an AMD EPYC and JDK 17 ran everything. The builds ran in turn, a645135f ("old") first, under the new one's harness:

```sh
../new/bin/fedcat bench-queries tidewater --fedcat "$PWD/bin/fedcat" --minio /path/to/minio \
  --warm-up 40 --seconds 32 --queries 5 --pools 2 --fault kill-pool
```

The pool that publishes is killed 8 s into the window, and started again at once. No request failed, and none of 448,671 answers was wrong.

| | Old 1 | New 1 | Old 2 | New 2 | Old 3 | New 3 |
|---|--:|--:|--:|--:|--:|--:|
| Seed | 847120 | 862960 | 942344 | 773084 | 969158 | 249288 |
| The machine's processor time, s | 2,531 | 1,771 | 2,219 | 1,759 | 2,202 | 1,898 |
| Its cores waited for the host's, s | **238** | 89 | 36 | 7 | **219** | 19 |
| The producers' lateness, p99 ms | **81,312** | 40 | 572 | 25 | **9,147** | 74 |
| New events were hidden for, s (target: 3) | 20.5 | **1.5** | 6.0 | **1.4** | 14.2 | **2.6** |
| `loadTable`, p99 ms | 5,459 | 46 | 114 | 42 | 423 | 47 |
| The same from 15 s after the kill (target: 50) | 2,360 | 32 | 95 | 54 | 587 | 31 |
| Freshness from then on, p99 ms (target: 1,000) | 16,514 | 540 | 1,617 | 570 | 8,701 | 534 |
| The last single request over its target, s after the kill, of 24 | 23.7 | 22.5 | 22.3 | 21.5 | 24.0 | 14.3 |
| The pools and the front, s for a million events | 12.4 | 14.3 | 16.4 | 14.0 | 15.0 | 15.5 |
| The SQL server, the same | 20.3 | 9.4 | 18.0 | 9.4 | 18.8 | 10.4 |

The 3 s are reached in all three new runs. From 15 s on, freshness was within its target in all three, and `loadTable` in two. That window has only 9 s.

**Old 1 and Old 3 had a starved host and late producers, so they say little.** The second pair is the fairest, and even there the old run's producers were late.
In Old 2 the takeover itself hid events for 1.7 s, and the 6 s came 8 to 10 s later, as in [the earlier runs](../decisions/a-heavy-table-changes-hands.md#the-stall-of-6-s).

Two pools, of which one starts cold within the window, cost about twice the processor time of [one warm pool](tidewater-against-3e28f9b0.md). No run separates the second pool's cost from the restart's.

## A survey of 4f326725

Each row is **a single run**, one after another on another such VM. No answer was wrong. "Waits" are the seconds for which its cores waited for the host's, and its processor time.

### The catalog

| `fedcat bench` | Waits | Serves after its restart, s | No cut for, ms | No commit for, ms |
|---|--:|--:|--:|--:|
| `majority-restart.json --duration 42`, with no majority running for 2 s | 0.3 of 244 | 1.4 and 1.6 | 3,281 | 3,255 |
| `majority-restart-crowd.json --duration 42` | 1.1 of 404 | 1.5 and 1.6 | 3,308 | 3,361 |
| `tidewater-failover.json`: the leader is killed | 8.7 of 1,068 | | 59 | 151 |
| It is frozen | | | 19 | 185 |
| It is cut off | | | 7 | 146 |
| A follower is killed | | 1.4 | 7 | 100 |

The reports count no failed cut, and none was void. After the majority's restart the p99 needed 7 s from the first kill to come back to 10 ms. In the crowd's run it was above that in the last second.

`million-writers.json --node-cores 8 --node-jvm-option=-Xmx24g --backups --warmup 15 --duration 15` **stalled**, on a quiet host (7.4 of 2,199). It was also void, since the generator sent 1.3 ms late at p99.

| Figure | Found | Target |
|---|--:|--:|
| Commits saved a second, counted when they were due | 58,325 | 150,000: missed |
| The longest write; the commits' p99; the publish lag's p99, s | 31.9; 15.6; 13.2 | 1: missed |
| Writes answered `overloaded`; commits refused | 469,072; 308 | |
| Cut p50; p99, ms, at 1,000 a second, of which none failed | 1.7; 285 | |
| Cores used by the nodes; by the generator | 11.6 of 24; 6.6 of 8 | |

There was no election. No profile was taken, so we do not know the cause, or the part that the short warm-up and the generator had in it. Making the tables took 144 s, and the whole run 221.

### Upserts

`taskset -c 0-7 bin/fedcat bench-queries upserts --warm-up 15 --seconds 30` had waits of 0.3 of 699, and checked 2,847 answers. SQL showed an upsert after 256 ms at the median and **479 ms** at p99.
The killed pool had caught up after **47.9 s**. Both targets are reached. The pool used 0.6 cores and the SQL server 1.6, and a scan took 0.9 s at the median of three.

### Tidewater

These had MinIO and `--queries 5 --warm-up 22 --seconds 20`, but the frozen pool had the killed one's options. No request failed. With at most 64 samples, the p99 of freshness is its maximum.

| | `--bad-percent 0.1` | `--s3-delays` | `--format avro` | `--fault freeze-pool` |
|---|--:|--:|--:|--:|
| Seed | 198 | 856568 | 490094 | 47874 |
| Waits | 16 of 1,270 | 3 of 1,127 | 25 of 1,138 | 30 of 1,702 |
| The producers' lateness, p99 ms | 47 | 16 | 10 | 15 |
| `loadTable`, p50; p99 ms | 3.5; **111** | 31; **206** | 3.0; 38 | 2.5; 30 |
| Freshness, p50; p99 ms | 453; **2,389** | 702; 1,297 | 332; 633 | 380; 2,144 |
| A count, p50; p95 ms | 107; 1,142 | 75; 219 | 45; 66 | 37; 98 |
| The last 30 s | 131; 1,579 | 114; 285 | 84; 107 | 74; 111 |
| A group-by | 139; 1,413 | 97; 552 | 99; 154 | 104; 195 |
| An old range | 68; 1,266 | 87; 569 | 64; 99 | 50; 110 |
| One random key | 115; 1,338 | 83; 414 | 71; 96 | 87; 273 |
| The pools and the front, s for a million events | 9.4 | 8.8 | 6.4 | 9.5 |
| Events that left the log, a second | 494,918 | 383,450 | **0** | 343,331 |
| Corrections saved a second, of 100 | 100 | **80** | 100 | 100 |
| Answers checked | 43,388 | 43,709 | 43,443 | 74,506 |

- The frozen pool hid events for 2.1 s, and the last request over its target came 2.0 s after the fault. The window ended 4 s after the thaw.
- Bad records miss the targets of `loadTable` and freshness, and queries' p95 is about ten times [that without them](five-queries-at-43dee6c6.md). There is no profile.
- Avro's window held no hand-off, so its processor time is too low, and its times may be.

Not run, for lack of time: `estate-million.json`, `--clients 64`, and `log-to-files` in turn with its `--sink`.
