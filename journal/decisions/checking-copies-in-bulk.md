# Checking copies in bulk

Date: 2027-01-10. Area: workers. Status: in use.

**The problem.** [The comparison of copies](comparing-copies.md) parsed each record again and hashed both sides row by row, on one thread: 4.7 s of processor time for a million events, and 160,000 a second.
At 400,000 a second nothing was ever trimmed. The benchmark hid that, since it reported the oldest event's age. It now reports how long an event outlasts the horizon.

| Option | Outcome |
|---|---|
| The same search, on several threads | Not built. It needs memory for each row, and the processor time stays |
| One sum of hashes for each block of 4,096 positions, as a filter before the search | Chosen. We had rejected sums, since a row may have several copies and a sum names no row. As a filter they need only be right when they say yes. Each lane's blocks in doubt go to the old search |
| The originals from signed cached files, and else from the log | Chosen. The cache's collector reads every index anyway, and remembers the files of its last two passes. A fault of the worker that signed a file is no longer found; a mover's still is |
| Leave out the row groups that a mover copied as they were | Chosen. A group's name is a digest of its chunks' descriptions and bytes. The signed tail has those already, so only the copy is read, and neither side is decoded |
| Have publishers sign the sums | Not built. It would move the cost to the busiest worker |

A long backlog without cached files goes in steps of 32 million rows, oldest first, and notes its progress in the log after each. Rows that leave a row store, or enter one, keep the old search. That now reads manifests newest first, and passes over files by their origins' bounds.

## Figures

`bench-queries tidewater --queries 2 --retention 10 --warm-up 45 --seconds 105`, on 32 cores of an AMD EPYC with MinIO. One run each. Both waited over 200 s for the host's cores. The first is the same commit with the sums, the hourly listing and [the shared question to PostgreSQL](../bugs/stores/every-thread-asked-for-the-same-corrections.md) switched off.

| | Without | Sums and signed files |
|---|--:|--:|
| Trimming behind the horizon, p50; at most, s | 53; 105, and rising | 17; 39 |
| Events trimmed a second, in the window | 0 | 195,000 |
| Events checked | a part | all |
| Pool; front, processor s for a million events | 7.0; 1.8 | 6.4; 1.6 |
| Read from S3, MB for a million events | 213 | 247 |

**A wrong guess.** We expected decoding in batches to be nearly free. In a profile at 100,000 events a second on crowded cores, the check was still 12% of the pool's samples, since the reader of Parquet goes row by row. That led to leaving out row groups, which came after these runs.
The publisher's decoding had 35% and its encoding 18%. So the target of 5 s for pools and front together is **missed**, and what is left is not the collector's.

## Several pools

With two other pools, a heavy log's owner now publishes one lane, and a hand-off's files are written and read back side by side. An earlier release divides the lanes otherwise, which would leave some to nobody. So new pools sit on lanes above 32, and free the owner only if all seats are there.

One run each, with four cores for each pool, the rest on 16 others, no row store and few queries:

| | One pool, offered 700,000 | Four, without the changes | Four |
|---|--:|--:|--:|
| Events published a second | 668,000 | 1,140,000 | 1,217,000 |
| Events that left the log | 986,000 | 1,419,000 | 557,000 |
| The oldest unpublished one, p50, s | 18 | 11 | 20 |
| Cores of each pool | 3.5 | 1.2, 2.3, 1.0, 1.3 | 1.5, 1.3, 1.4, 1.2 |
| Void | no | yes | yes |

Four pools carried 1.8 times one, for a target of 3.2: **missed**. The load is now even, but no pool was busy, the backlog did not shrink, and hand-offs fell behind. The producers were late by seconds, and S3's proxy shares their JVM, so the rig may be the limit. That was not shown.
The windows of 40 and 50 s hold only one or two hand-offs. The next step is the same run with the producers and S3 on other machines.
