# Quick restarts

Date: 2027-01-08. Area: catalog. Status: in use.

## The problem

Since [the fix of N150](../bugs/catalog/a-leader-that-went-wrong-served-until-the-next-comparison.md), a leader reveals nothing until a majority has applied it. So after a majority restarts, all wait for one of them to start and to replay its log, of up to 200,000 requests.
`workloads/majority-restart.json` kills both followers for two seconds at 5,000 commits a second. Cuts and commits came back 5 to 8 s after the restart, and the target is 2.5.

Removing that wait, or timing it out, would reopen N150. We did not touch it.

## Where the time went

From the nodes' logs on quiet machines, with four cores for each voter. Launch times are inferred from the schedule, to about 0.2 s.

| Step, in seconds | `3e28f9b0` | With the first two changes below |
|---|---|---|
| From the launch until it talks to its peers: 4,000 classes, and the log read twice | 1.5 to 2.0 | 0.6 to 0.9, with a snapshot loaded meanwhile |
| The election | 0.1 to 0.2 | 0.15 to 0.35 |
| The replay, with ten clients | 3.6 to 4.4, for 150,000 commits | about 0.65, for at most 12,000 |
| The replay, with 2,500 clients | 5.1 to 6.0 | about 1.6 |

The clients' back-off adds little. In a run with extra logging, the first cut came within 0.1 s of the leader's first revealed entry, and that within 10 ms of the replay's end.
A replay is far from linear, because the JVM is cold: the first ten thousand commits cost about 60 µs each, and later ones 25.

## What we built

1. **Snapshots by the time spent applying** (`SnapshotSchedule`): after 100 ms of it, but not before the log has grown by a quarter of the snapshot and by 1 MiB, nor within a second of the last. Each voter stretches these by up to a quarter, by chance.
2. **A record of the classes** (AppCDS). `bin/fedcat` has the JVM record them in a `Rehearsal` of two voters, once for each build, JDK and collector.
3. **No clients during the replay** (`ReplayWait`), for two seconds at most, or half a second without a leader.

The figures of the result are in [performance.md](../runs/speed-at-7ca8048.md#while-nodes-fail).

## What they cost

- Snapshots write up to four bytes for each byte of log. That bound already held for snapshots of over 16 MiB, so **a large catalog gains nothing from the first change**: the Fleet's 213 MB still wait for 53 MB of log. That takes incremental snapshots.
- The library drops the log up to the snapshot before the last, which may now be only seconds old. A follower that was away for longer is sent a snapshot more often than before. By the bound above, that is at most four times the bytes of the log that it missed.
  It then has the leader's hash for those entries, and is no independent witness of them. That gap in N150's fix is old, but is now met more often.
- The record takes 50 MB, and about 14 processor seconds once. The image's jars are read-only and the chart sets no `CACHE_DIRECTORY`, so pods do without it.
- `/healthz` answers up to two seconds later after a restart.

## Not built

| Way | Why not |
|---|---|
| A local checkpoint beside the library's snapshots, unsynced, which drops no log | It would avoid the second cost. But it is a second stored form of the state, with its own history files, and the simple way reached the target. |
| Replaying on speculation while the library starts | It could hide about 0.3 s, and would have to undo entries that turn out not to be committed. |
| Loading classes on several threads | It needs a list of them, which is what the record is. |
| Counting `Candidacy.LONG_REPLAY` in commands | With three voters, the survivor must wait for the same replay whoever leads. |

## Wrong guesses

- Three runs with ten clients had gaps of 3.61 s, and three with 2,500 of 4.7 to 4.8. We took those for multiples of the read barrier's 1.2 s, and looked for a read that was never woken. There was none.
- [An earlier trial](restarting.md#restarting-in-a-crowd) had closed the port for up to 30 s, and was removed because clients gained little and probes went unanswered. Then a replay took 11 s. Once it takes under one, the crowd is most of what is left, and two seconds are enough.
