# The read barrier

Date: 2027-01-04. Area: catalog. Status: decided.

## The problem

A cut must include every commit saved before it was asked for, and must be refused without a majority. No lease is
allowed, since a frozen leader does not know how long it slept. So every cut waits for a majority round that began after
it arrived. At 50,000 cuts a second that round must be shared, and the wait that we are judged by is mostly that round.

## Sharing a round

A request takes the number of the next round as its ticket. On a quick network one round is under way at a time, and the
next starts when it ends; on a slow one [they overlap](read-replicas.md#overlapping-rounds). An event loop is woken once for each round, however many of its requests that releases. A request therefore waits
between one and two rounds, and the cost of consensus does not depend on the rate of reads.

## Who runs it

| Option | Round trips for a follower | Verdict |
|---|---|---|
| A no-op through the log | 2, and a sync | 1.7 ms at the median in earlier research |
| The library's ReadIndex: ask the leader, which asks the others | 2 | 0.75 ms on a follower and 0.39 ms on the leader, in earlier research. Its heartbeats also share a lock and a connection with catch-up traffic |
| **The reader's node asks the voters itself** | 1 | Built |

What ReadIndex proves is that a majority were in no later term than the leader's, at some moment after the read arrived.
Nothing requires the leader to do the asking. A follower knows its own term, so with three voters the leader's answer alone
makes a majority. We did not build the other two, so the figures are not a like-for-like comparison.

Two details made it work. [Holding entries back](holding-back.md) has since replaced the first.

- **The leader reports what anyone can have seen, not what it has applied.** A follower may apply an entry first. So the
  transport notes each commit index before it is sent.
- **A follower would learn of a commit only from the next heartbeat**, up to 30 ms later. The answer to the round says the
  same thing, so we hand the library the heartbeat that the leader could have sent.

## Reading with no leader

With the barrier above, losing the leader stops all cuts until the election ends. Three such faults in a minute put over
2% of all cuts behind an election, and so set the p99. A shorter election timeout would trade that for false elections.

The election can be avoided instead. Whatever is committed is on a majority. So if a majority's logs end exactly at the
last entry that this node has applied, nothing newer can have been saved, whoever leads. When the leader is late, a node
asks the other voters too, and either rule may end the round. Late meant 10 ms at first, and now two rounds.

Measured with `workloads/tidewater-failover.json` on an 8-core VM, with one core for each node, one run each. The generator
was late there, so only the gaps mean anything.

| Longest time with no cut | Leader killed | Frozen | Cut off |
|---|---|---|---|
| Leader's rule only | 450 ms | 633 ms | 600 ms |
| Both rules | 56 ms | 21 ms | 29 ms |

[docs/performance.md](../runs/speed-at-7ca8048.md) has the figures of the final code.

It does not help if the leader dies with an entry under way. Then cuts wait for the election, as before. At Tidewater's 40
commits a second we estimated that at one failure in twenty, and then saw it in one of nine. At thousands of commits a
second we expect it in every failure.

## A wrong guess, and the stale cuts that it caused

The first version (`c7028c7`) went further. If a majority holds an entry while still in its term, that entry is committed
by Raft's own rule, so a follower declared it so and served it. The argument was sound, and seven unit tests and all 159
acceptance tests passed.

The benchmark's checker then found 29 stale cuts in one run at 32,000 commits a second, and an independent review found
the same by reading. The follower had served something that the *leader* did not yet know was committed, so the next read
through the leader went back. Each rule was safe alone; we had not checked that the second kept what the first relies on.
The review also found that it could hold off elections for ever, by handing the library one heartbeat after another.

The rule then needed the entry to be applied (`c727ee7`), and now needs it to be [revealed](holding-back.md). The stronger version can be had with a write-back, in which the
voters that agreed remember it and make later rounds wait. That adds state which must survive restarts to the most
delicate code we have, so we have left it until failures under heavy writing are the measured problem.
