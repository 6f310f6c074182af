# Bursts of commits

Date: 2027-01-04. Area: catalog. Status: decided.

All figures are measured, with three nodes of 4 cores unless it says otherwise. Windows were 13 to 15 s after 8 s of warm-up,
so bursts take a larger share of them than of a full run. "Quiet" is a machine that ran nothing else.

## The problem

In `troubled-movers`, 8,192 hand-offs fall due together, and the cuts' p99 was 165 ms. We guessed that cuts waited for them to
be applied. So we timed, on each node, every round, its wait for the apply thread, every entry, every pause, and how long a task
took to get onto each event loop. The guess was right, and less than half of the cause.

| In the bad second, on a shared machine | Up to |
|---|---|
| A confirmed round waited for entries to be applied | 109 ms |
| The leader's event loops were behind, parsing requests and answering them among the cuts | 117 ms |
| The followers' loops were behind too, though no write passes through them | 89 ms |
| A pause of the leader's collector | 45 ms |

- **Every cut grew.** A table listed up to a thousand manifests before its fold arrived, which had queued behind the hand-offs.
  Each is about 70 bytes in every cut, and no two clients held the same version, so each reply was encoded anew.
- **Requests went into the log more than once.** After 100 ms a client sent a copy through a follower. The nodes applied about
  24,000 requests where about 17,000 were meant.
- **The code was cold.** The optimising compiler took 0.6 to 0.7 s of each node in the first burst.

## What we tried

| `troubled-movers`, single runs on a shared machine, all void | Cut p99, ms |
|---|---|
| As it was | 133 |
| Each voter works an entry out while it syncs it, so that committing it only swaps a pointer | 92 / 126 |
| Also no copies, and a window of their own for movers | 148 |
| Also 500 hand-offs a second for each table | **13** |
| Working ahead, and 6,000 requests a second of any kind | no commit was saved after the first second |

Working ahead removed nearly all the waiting for the apply thread, and the p99 hardly moved. The leader's
[holding back of entries](holding-back.md) does the same job, so we did not keep it, nor compare the two.

The last row was a collapse. Renewals filled the entries, we take it mostly as copies, and claims of 2 s could not be kept.
So a limit must apply to movers alone, and a slow leader must not be sent more work for being slow.

## What we chose

**The leader spreads movers' requests** (`write/Throttle`). The work of a burst cannot be avoided, but nobody waits for a hand-off
as a query waits for a cut. Publishes, folds, alters and renewals are never held back. A fixed rate would not do, since one table
of 16,384 lanes needs 546 hand-offs a second for ever. So the limit is a least rate plus twice the recent rate, for each table
and for all together. A steady 10,000 a second on one table is no longer delayed after 15 s. No request waits much over a second.

We thought of a limit that follows how often a table is read. That would spare unread tables, but needs a counter on the path
of every cut, and a leader does not see what the other nodes serve.

**A client sends no copy of a write while its node is deciding others,** and keeps movers in a window of their own.

| Quiet, alternating; least rates of 400 and 5,000 | Before, with entries held back | After |
|---|---|---|
| `troubled-movers`: cut p99, ms | 257 / 148 / 211 | **21 / 19 / 28** |
| the p99 of the second burst's first second | 195 / 133 / 138 | 13 / 11 / 9 |
| publish lag p99, ms | 1,171 / 1,221 / 766 | 133 / 249 / 209 |
| hand-off lag p99, ms, which crashed movers set | 3,539 / 4,325 / 4,129 | 4,178 / 4,194 / 4,260 |
| commit p99, ms | 872 / 696 / 700 | 1,278 / 1,262 / 1,319 |
| `--mode commits` on 2 cores, hand-offs/s | 55,668 / 51,097 / 61,274 | 48,817 / 60,016 / 55,139 |

The least rates trade the cuts' wait against the movers'. We took 200 for a table and 2,500 for all.

| Quiet, one run each | Least rate | Cut p99, ms | Hand-off lag p99, s |
|---|---|---|---|
| `troubled-movers` | 400 for a table | 18 | 3.9 |
| | 150 | 12 | 6.2 |
| `aligned-tables`, 32,000 hand-offs at once | no limit for all | 43 | 2.5 |
| | 5,000 | 17 | 4.7 |
| | 2,000 | 11 | 7.2 |

With those, on a shared machine, `troubled-movers` had a cut p99 of 8.6 ms and a hand-off lag of 8.7 s, and `aligned-tables` 10.6 ms and 6.7 s.

Another price: a new leader knows no recent rate, so by the formula movers take 10 s to get back to 65,000 hand-offs a second.

What is left of the p99 is the collector, which stops a node for 10 to 15 ms several times a second during a burst. With the
optimising compiler off the p99 was 15 ms against 18, so we did not build a rehearsal that every start would pay for.

## No table slows the others?

`quiet-alone` has four tables like Tidewater's. `quiet-beside-abusers` adds one of 16,384 lanes, with as many aligned movers
and a publish every 20 ms; eight that publish every millisecond; and one of 10,000 columns.

| The four quiet tables | Alone, quiet | Beside them, quiet | Beside them, two runs on a shared machine |
|---|---|---|---|
| Cut p99, ms | 3.6 | 10.5 | 9.1 / 9.5 |
| Publish lag p99, ms | 11 | 113 | 122 / 725 |

So they are slowed, though not by the queue. The cuts pay for more of the collector's pauses, which all tables share. The lag
arises in the generator, where a thread runs 16,384 movers and some of the quiet publishers. In the worst run the median second
had a lag of 15 ms, and from sending to answer the p99 of all publishes was at most 26 ms in every second. `BurstIT` checks that
a publish passes a burst.

Later we proved that, by giving each group of tables its own writers' threads, as it would have its own processes.

| The quiet tables; one run each on a shared machine | Publish lag p99, ms | Cut p99, ms |
|---|---|---|
| One thread for all writers, nodes of 3 cores | 406 | 18 |
| A thread for each group | 39 | 20 |
| The same on nodes of 4 cores, with the fix below | 23 | 15 |

What is left is the nodes' collector, which all tables share. It paused each node for 6 to 17 ms three times a second, and kept about 8 MB each time.

Those runs showed a bug in the client too: 4,448 hand-offs were refused because their claims had lapsed. A write's time ran while it waited in the
movers' window. In a line of 16,384, each was sent with none left, granted, and given up. By the time its mover asked again, the claim was
nearly over. Now a write that is sent gets 2 s to hear its answer, and no claim lapsed.

## What an alter costs

An alter read every column and field several times, walked every claim on its table, and hashed all the items between two
edits to write its history. A node did that last for clients' deltas too. Now each chunk of a long list keeps a summary, which
later versions share, and a delta skips shared chunks and looks ahead only as far as the change. An alter no longer checks the whole
table afterwards; creating one, changing its sources and loading a snapshot still do.

| `CommitCost`, µs, on a shared machine | Before | After |
|---|---|---|
| hand off under an older schema, with 10,000 columns | 384 / 431 | 13 / 17 |
| add, rename or drop among 10,000 columns | 3,382 / 3,289 | 167 / 249 |
| the same among 24, with 16,384 lanes and as many claims | 9,548 / 9,445 | 1,089 / 1,089 |

`wide` then had a p99 of 4.0 ms (quiet, one run), for which the holding back of entries and a better generator share the credit.

**The cliff that is left:** an added column notes a position in every lane, and that stays in every cold cut until all lanes have been handed off past it. Tidewater with 10 alters
a second, half of which add a column, had a p99 of 1.5 ms over 35 s. Four such tables with 300 a second collapsed: a reply averaged 70 kB, and
the p99 was 1.4 s (both on a shared machine, one run each). Successive columns' positions differ little, but a packed field must stand alone.

## Other corners

One run each.

| What | Machine | Cuts/s | Cut p99, ms |
|---|---|---|---|
| Eight tables that publish every millisecond, with 20,000 corrections a second offered, all in the range being moved. About 2,100 commits a second were saved, since a table's corrections go one at a time | quiet | 50,000 | 5.2 |
| 16,384 aligned movers on the one table that is read, at the least rate of 400 | quiet | 20,000 | 21 |
| 200,000 tables that all publish, 20,000 times a second together | shared | 20,000 | 10.3 |

## Not done

Zero-filled log segments with `fdatasync` would save a commit about 0.2 ms. No cut waits for a disk: a follower applies an entry
from memory once it hears that it is committed. So we left the log as the runs with power loss tested it.
