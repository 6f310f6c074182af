# The promise check at ea55b16f and c1699c64

Date: 2027-01-08. Area: testing. Status: past.

A tester who wrote none of the code ran the recorders, unchanged and on new seeds, on four cores of a busy machine. **No promise was found broken. One stall is unexplained.**
The last fixes arrived meanwhile, as c1699c64. They touch loads, the front's delete files and the rows checker, and nothing of the catalog or the server.

## The promises, and what judged each

| Promise | In [promises.md](../../docs/promises.md) | Judged by |
|---|---|---|
| A saved commit is on a majority and in every later cut. Any other applies fully or not at all | 1, 6 | `local.py`, torture |
| A cut is one version, with each row once under one schema, though movers crash and columns are added | 2 | all |
| Versions are ordered, and never go back for a client | 3, 7 | `local.py`, torture, rows |
| A superseded claim is refused, as after a mover's pause | 4 | `local.py`, torture |
| Without a majority nothing is served, and pinned cuts stay readable | 5 | `local.py`, torture, rows, with pins of seconds |
| A node with an old, empty or failed disk catches up first. Replicas answer as voters do | 9, 10 | `local.py`, torture |
| The cache, the front and the SQL server change no answer | their sections | rows, torture, Tidewater |
| Statements and keyed tables | 13.1 to 13.3, 13.7, 13.8 | torture's `edits`, rows |

Since 16e4f065 that page has only gained: hand-offs whatever is in `cache/`, loads, layouts, deletes in Iceberg's format 2, and no statement for a client that may expect a rollback. None of its promises is weaker.
But "no query can outlive its time limit" now has a grace of 2 s, which only [the guide](../../docs/sql-server.md#limits) states.

## The runs

| At | Run | Seed | Recorded | Faults | Violations |
|---|---|---|---|--:|--:|
| ea55b16f | `local.py --seconds 150` | 802853 | 70,375 calls | 29 | 0 |
| | `local.py --seconds 90 --idle-tables 25000 --replicas 0 --faults quick,kills` | 802857 | 50,293 calls | 89 | 0 |
| | `local.py --seconds 100 --voters 5 --zones`, with the standard five-voter faults | 802859 | 56,420 calls | 31 | 0 |
| | `rows/run --stores real --segments always --seconds 240` | 802854 | 413 answers, 241 ingests, 259 changes | 57 | 0 |
| | `torture --idle-tables 60000 --seconds 120` | 802855 | 97,121 operations | 4 | 0 |
| | `torture --scenario edits --seconds 120` | 802856 | 64,504 operations | 16 | 0 |
| | `torture --scenario cache --seconds 90` | 802858 | 121,107 operations | 21 | 0 |
| c1699c64 | `rows/run --stores real --scale 10 --seconds 180` | 802862 | 424 answers, 242 ingests, 288 changes | 42 | 0 |
| | `torture --scenario edits --seconds 75` | 802867 | 58,955 operations | 16 | 0 |
| | `local.py --seconds 70 --faults syncs,disks --snapshot-every 500 --retention-ms 3000` | 802864 | 47,272 calls | 36 | 0 |

Seed 802857 first exited with 2, since a port was taken before any load began. It was started again, and nothing else was. Both rows runs reported all 13 planted errors.
In the first two runs, a new leader logged 15 times that it [served an inherited entry](../decisions/a-new-leader-and-a-slow-follower.md), so that path was met. Nothing counted patches, reads ahead or reused encodings.

## S3, and the stall

No recorder covers S3. So Tidewater, which checks its answers, ran on Kafka, PostgreSQL and MinIO:

```sh
bin/fedcat bench-queries tidewater --minio MINIO --events 10000 --bursts --inserts 2000 --corrections 50 --correct scattered \
  --load-tables 2 --probes 0.5 --leave 5 --retention 600 --no-yardstick --warm-up 15 --seconds 45
```

The first two runs were at ea55b16f, with `--warm-up 20 --seconds 70`.

| Further options | Seed | Answers | Wrong | Publishing |
|---|---|--:|--:|---|
| `--statements 0.2 --fault kill-pool` | 802865 | 767 | 0 | New events were hidden for 76 s |
| `--statements 0.2 --fault freeze-pool --pools 2` | 802866 | 658 | 0 | for 81 s |
| `--fault kill-pool` | 802869 | 955 | 0 | for 46 s |
| `--fault kill-pool`, with 100 inserts, 5 corrections, 1 `loadTable`, 0.2 queries and 0.2 probes a second | 802871 | 362 | 0 | for 40 s |
| `--statements 0.2`, and no fault | 802870 | 259 | 0 | It lagged by 6 s at the median, and 13 s at most |

**In all four runs with a fault, the oldest unpublished event stayed so until the load ended,** 34 to 52 s later. The target is 3 s. Then everything arrived.
The first guess, that statements kept the publisher out, was wrong. The cores had no idle time whenever that was sampled, even under the lighter load, so these runs cannot tell starvation from a bug.
In seed 802869 the new publisher's thread got 0.4 s of processor in 26 s. Three stack samples over 12 s found it asking Kafka about the topic, its holds and its roster, and the next found it waiting for a decoding thread.
Repeat it on idle cores, and at 16e4f065.

## Lesser finds

- A local file store without read permission is reported as missing data. `fedcat correct` once advised restoring the catalog "if the store is sound", and once restoring a dead file.
- A statement that meets "too many queries are running" is reported as "may or may not have been saved".

## Not checked

- Of the new promises: loads, layouts, forged files in `cache/`, stock engines on format 2, and the refusal of statements without `fedcat-autocommit`.
- Security, the `requests` faults for bad input (8), restores onto stores (11.5 to 11.8), upgrades (12), `purge`, `changes`, bad records, nested columns and attached tables.
- Faults of S3 itself, the real ten minutes of a pin, Spark and Trino, and torture's `rush` and `schema-storm`, so no high rate of cuts.
- Most of the eleven standard runs of `harness/promises/run`. The run with 60,000 tables had time for only four faults.
