# Quick elections

Date: 2027-01-04. Area: catalog. Status: decided.

All figures are measured. Those on a shared machine are single runs, and say so.
[docs/performance.md](../runs/speed-at-7ca8048.md) has the alternating runs of the result.

## The problem

Cuts go on without a leader only if it stops with no entry under way ([read-barrier.md](read-barrier.md)). At Tidewater's
40 commits a second, one leader fault in nine still stopped them, for 897 ms, and that one fault set the run's p99. At
thousands of commits a second every fault does. Commits always waited, once for 1,020 ms.

The library's follower looks at the leader's silence only when its own timer fires, every 300 to 450 ms. So it acts after
300 to 750 ms, and a split vote costs another round.

## Options

| Option | Verdict |
|---|---|
| A shorter election timeout | The random extra must stay well above an election's length, or votes split. And the leader steps down by the same timeout, so a busy one would resign. Not built. |
| Reads that serve an entry which a majority holds, with a write-back | Helps cuts and not commits, and adds durable state to the barrier. Not built. |
| **Followers agree that the leader is gone, and on who succeeds it** | Built, as `LeaderFailureDetector`. |

Raft needs randomness because its followers do not talk to each other. Ours do. Each asks the leader every 10 ms whether it
is there. After five unanswered looks, or at once if the connection closes, it asks the others. If a majority doubts the
leader, the one with the best log hands its own library the `TimeoutNow` that a retiring leader would have sent. It is sure
of their votes, so nothing splits.

No promise rests on this. An election is safe at any time, because no read relies on a lease. A wrong judgement costs one
election, and if the lookout does nothing, the library's timer still runs.

The risk is a busy cluster that keeps deposing its leader. So the tolerance is twice the longest recent pause, of this node
or of the leader, and each election doubles it. Both fade in a few seconds. After three elections in a row it is back at
the library's timeout.

## The election itself was slow

We expected 10 ms from standing to leading, and saw 120 to 200. Tidewater beside 4,000 commits/s, on a shared machine:

| Step | From standing to leading, ms | How we knew |
|---|---|---|
| As it was, on a busy disk | 207, 119, 36 | The library replaces a file for each term and vote: six commits of the file system's journal in a row. |
| One sector, overwritten in place (`TermFile`) | 100, 65, 16 | The three are one run's first, second and third election. Only the third was won by a node that had led before. |

That pointed at cold code, and a log of class loading confirmed it: a first election loaded over 100 classes, and both
protobuf and Jackson reflected on their types. `election/Understudy` now does that three seconds after a node starts.
With the disks in memory, alternating, on a machine with twice as many busy threads as cores:

| Leader killed under 4,000 commits/s | Without | With the understudy |
|---|---|---|
| From standing to leading, ms | 116 / 138 / 98 | 27 / 66 / 52 |
| No cut, ms | 183 / 231 / 183 | 115 / 145 / 128 |

Lambdas and the interpreter remain. A real rehearsal, in a throwaway group, would warm those too, but a node has no way to
shut a group down.

## The readers of the lost node

A third of the clients wait on the node that failed. They asked another after 100 ms, and all opened their connections to
it in the same instant, which took up to 80 ms more. A client that reads at least three times a second now keeps a second
stream open, and asks on it after 20 ms, or six times its usual wait if that is longer.
[second-tuning.md](../runs/second-tuning.md) compares this with giving up on the slow node.

The price is a second connection for each busy client. Three nodes that may open 20,000 files each hold about 29,000 of them.

## Needless elections

On stalling VMs a leader was replaced four times in 15 minutes, on a beat of two minutes. The tolerance fades in seconds, so
it never learnt that beat. We tried remembering, for minutes, a silence of up to 200 ms after which the deposed leader
answered again, and waiting half as long again from then on (`e1eb9d5`).

The leader was paused for 120 ms six times, 20 s apart, and then twice for 3 s. One run each, side by side on a very busy
machine, at 3,000 cuts/s:

| | As it is | Remembering |
|---|---|---|
| At 40 commits/s: elections for the six stalls | 6 | 1 |
| Cut p99 and p99.9, ms | 22, 72 | 22, 81 |
| No commit in the two real freezes, ms | 143, 116 | 246, 206 |
| At 1,900 commits/s: elections for the six stalls | 3 | 0, after one in the warm-up |
| Cut p99 and p99.9, ms | 65, 147 | 72, 186 |

It spares elections, but no client gained by that: an election takes about as long as the rest of such a stall. And a real
failover became 100 ms slower. **We removed it.** We did not try it at the Fleet's rate of hand-offs, which a new leader is
slow to allow. Where that matters, raise `election_timeout_ms`.

We also wrote a leader that tells its followers how long its collector has lately stopped it. It would slow every failover of
a large catalog in the same way, so we did not measure it.
