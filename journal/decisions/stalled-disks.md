# A disk that hangs

Date: 2027-01-05. Area: catalog. Status: decided.

> **Question.** What should a voter do when its disk neither fails nor answers?
> **Choice.** It compares its disk with those of the other voters. If a majority without it is ten times as fast, it withdraws: it drops all Raft messages and turns clients away until that changes.
> **Deciding fact.** The Raft library syncs the term while it holds its lock, so no remedy may call the library. Dropping messages needs neither the lock nor the disk, and is always safe.
> **Status.** Built. Another voter led after 1.2 to 1.4 s in four trials by hand, on a busy machine.

## The problem

An independent review preloaded a library that made the leader's `fsync` block. The leader answered heartbeats from memory,
so nobody replaced it. The followers carried the commits until the leader's queue of 16,384 writes was full. From then on
every write got `overloaded`, while `/readyz` was 200 on all three nodes. `torture` had no such fault, and excused `overloaded`.

## Options

Only the last was built. The others were reasoned about, with the library's source.

| Option | Why not |
|---|---|
| Hand over after 1 s, and halt after 20 s | The hand-over takes the library's lock, and is refused while the voters change. It does nothing for a follower. A storage outage that all voters share would halt them all, and a process in an uninterruptible sync does not even exit. |
| Withdraw above a fixed latency | When all disks are slow, all voters withdraw, or pass the leadership round for ever. |
| Let the followers judge the leader | A hung follower would stay ready, and would go on queueing entries. |
| **Withdraw if a majority of the others is far faster** | Chosen. The fastest majority never withdraws, so the rule cannot cause an outage or a circle of hand-overs. |

## How it works

`DiskHealth` times every write to the log, which includes truncations and deletions, and every write of the term and vote.
A write that has not ended counts with its age. When nothing has been written for 300 ms, `DiskProbe` syncs one byte.
`HealthMonitor` exchanges these latencies ten times a second. `StallDetector` wants ten checks in a row above 200 ms, and
above ten times the latency of the fastest majority of the others. The factor is ten so that disks which all vary between
300 ms and 2 s never trip it.

To the others, a voter that has withdrawn looks dead, so the usual quick election follows. It cannot win an election, since its
requests for votes are dropped. It receives no entries, so its memory stays flat. It still answers read rounds, from memory.

Snapshots are not timed. A large one may rightly take seconds, it is written on a thread of its own, and if the whole disk hangs then
the log or the probe hangs too. A snapshot that hangs alone only lets the log grow.

Three other things could wait for the disk on a shared thread. Logging now goes through a buffer, `/metrics` measures the data
directory on a thread of its own, and a truncation no longer holds the readers' lock while it syncs.
Loading a class from a hung disk can still block a thread. If that is the peer loop, the node looks frozen, and is replaced as such.

## When every disk is slow

I expected this to need nothing but the relative rule. It needed four more changes.

1. **No leader could be elected.** An election waits for several syncs in a row, and a candidate gives up after 300 to 450 ms.
   The election timers now grow by five times the latency of a sync, once that passes 50 ms.
2. **Leaders were lost for nothing.** With only those timers stretched, `torture` with five voters held four elections in 35 s and
   kept no leader. On the busy machine a leader stepped down whenever its followers were late by 270 ms, and each election then took
   10 s or more. And because the ends of their logs were still moving, five followers in turn each found itself the fittest and stood. Now the leader's
   patience grows too, and followers wait for their appends before they compare logs. The same seed then had two elections in 120 s, one for each leader that was killed.
3. **No client learnt an outcome.** A node gives up on a write after 1.6 s, and each retry went through the log again. Now a node that has
   applied the first attempt answers the retry from its catalog. It does so behind the read barrier, so the answer needs a majority
   after the retry arrived (5.1), and the outcome is one that every later cut includes (1.2).
4. **Retries filled the backlog.** A schema change counts as 4 MiB there, so four attempts at one change filled its table's line.
   A retry now shares the place of an attempt that is still waiting. It never joins an entry that has been proposed, which could have
   been saved before the retry arrived.

I took the fourth for the whole cause of the `overloaded` answers that the stricter `torture` reported. It was not. Each schema change
fills a log entry, and with syncs of 1.8 s the leader applies about one entry a second, which is less than `torture` offers. That is a real
lack of capacity. So the check excuses a write while every majority needs a slow disk, but not for a minority's.

On a machine with a load of 150 the check also reported reads. A node called every read that timed out `overloaded` if its last slice of work had been slow,
which one pause is enough for. It now takes eight slow slices in a row. The check also excuses a node that did not answer `/healthz` in time, as it does for 5.2.

## Dealing the fault with only a JDK

| Option | Why not |
|---|---|
| `LD_PRELOAD`, or strace | They need a C compiler or Linux. |
| A default `FileSystemProvider` | The log and the snapshots sync through `java.io`, which goes round it. |
| A switch in the server | It would put test code in the product, and miss the library's own syncs. |
| **A Java agent in `local`** | Chosen. It inserts a wait before every `sync` and `force` in the server and the library, and can block standard error. |

As a cross-check I preloaded a C library that delayed `fsync` and `fdatasync`, and hung writes to the log file. There were three voters, and 16 Python
clients that each took and released pins. This was before changes 2 and 4. The machine was busy, so these are not figures for the record.

| The leader's disk | Another leads after | The slowest pin and release | Failed calls |
|---|---|---|---|
| hangs, with no load | 1.40 s | | |
| hangs for 30 s | 1.22 s | 0.51 s | 0 |
| takes 300 ms | 1.22 s | 0.34 s | 0 |
| takes 2 s | 1.27 s | 0.32 s | 0 |
| takes 300 ms, 1 s and then 2 s, as do all others | no election in 54 s | 2.2, 6.3 and 12.4 s | 0 |

The hung node's resident memory went from 243 to 248 MiB in those 30 s. It was ready 0.3 s after its disk came back.

The same trials on the final code gave 1.26 to 1.33 s, and again no failed call and no election while all disks were slow. When the leader was then
killed, with every sync taking 2 s, another led after 11 s and one election. Before change 2 that had taken 17 s and two terms.
