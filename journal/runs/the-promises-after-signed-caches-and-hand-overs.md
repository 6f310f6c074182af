# The promises, after signed caches and hand-overs

Date: 2027-01-09. Area: testing. Status: past.

An independent test of 875e13e4, for 20 minutes on four cores of a crowded machine. No row or commit was lost, and no answer was wrong.
**Two runs failed on a time limit.** Neither failure repeated, and neither cause was shown.

## Rows

Three voters, two pools, a front and a SQL server, with five tables on Kafka, PostgreSQL, MinIO and local files, and segments always on.
Processes were killed, stopped and paused, and links hung or were reset. In both runs the checker caught its 28 planted errors.

| Run | Faults | Rows sent | Corrections | Statements | Answers | Result |
|---|---|---|---|---|---|---|
| Beside the other tests | 27 | 290,549 | 139 | 95 | 908 | **Failed**: not all had resumed 130 s after the second storm |
| Nearly alone, to look for the cause | 15 | 194,758 | 96 | 88 | 425 | Passed, but took 114 s to resume |

A local row store of 150,000 rows got 14 scattered corrections, 11 updates and 7 changes of columns. Three correctors were killed after writing to the cache, one of them
before its commit. The pool was killed twice, and 7 signers' keys were deleted. All 140 answers of the SQL server, the front, and warm and new processes matched a model.

## The catalog

`harness/promises/local.py --secured`. To starve the leader, an added fault stopped it for about 70% of the time until it handed over. Mostly it was then killed or cut off, or another voter was frozen.

| Seed | Faults | Result |
|---|---|---|
| 1515, 240 s | 57 of `all,requests` | Passed |
| 1516, 240 s | 54, with 13 hand-overs | **Failed** promise 31 in one call |
| 1516, 90 s, alone, to look for the cause | 22, with 5 hand-overs | Passed |

All 32 bugs of `mutate.py` were caught, and `sabotage` failed as it must.

- **Request ids.** Three principals raced under each of 60 ids, with equal and with different requests. No outcome changed but to `forgotten`, after retries, eviction and a restart from snapshots.
- **The Java client.** 15,000 commits to a frozen voter were each saved once after retries. With a timeout of 3 s the slowest took 4,998 ms, within the 2 s more that `ClientOptions` allows.

## Leads

- In the failed run of rows, a keyed publisher, three collectors and a statement were late. All resumed later. Every table's log saw claims given up for lack of progress,
  and the keyed table published nothing for 210 s. The checker alone nearly fills four cores. Repeat it on more, and compare with b23ec63d.
- The failed call was a cut of a guest's Java client. It began half a second after an outage, under a starved leader, and timed out after 5 s while two voters served.
  The recorder often stood still, and other Java clients took 2 to 3 s. An empty `RetryBudget` may have added to that.
- Only read: a principal that guesses another's id and request can send it before its pin or claim exists. That refusal is not `forbidden`, so it seems to use up the id.

Not tried: the signed register, forged files, mixed releases, and a rebooted voter that waits for a starved one.
