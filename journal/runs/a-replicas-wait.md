# Where a replica's cut waits

Date: 2027-01-05. Area: catalog. Status: past.

## The problem

The Fleet's cuts had a p99 of 41 ms on VMs, against a target of 10 ms. We knew the steps of a replica's cut, but had never
timed them. All figures here are ours, from `fleet.json` on VMs whose network is a tunnel in user space.

## The waits

`c7a6f56` times every eighth request inside the nodes. There were 3 voters of 8 cores, and 18 replicas of 4.

| One replica and one follower, over ten seconds | p50 / p99, ms |
|---|---|
| A cut waits for the next pull to be sent | 0.5 / 3.0 |
| The pull, there and back | 3.5 / 9.1 |
| of which, at the follower: waiting for its next round | 0.3 / 0.6 |
| its round with the leader | 1.3 / 3.9 |
| applying what that confirmed | 0.0 / 0.8 |
| The replica applies the entries | 0.4 / 2.2 |
| Its event loop wakes, and reaches the cut | 0.2 / 1.5 |
| **In the replica** | **4.7 / 12.8** |
| The same on the slowest of the 18 | 11.5 / 53 |
| **At the clients, over the whole run** | **10.4 / 35** |
| The ceiling, on the same machines | 3.3 / 16 |

We had blamed waiting twice for the next round. That is 0.8 ms in all. Half of the wait was outside the nodes, and the tail
belonged to whichever machines their hosts were starving.

## Comparing under noise

Our first comparison, of separate runs, made overlapping requests look bad: the p99 was 45 ms with them and 29 ms without. So the wall
clock now switched each change on and off every few seconds, inside one run. The figures are medians of the seconds.

| Change | Seconds each way | p50, ms | p99, ms | Verdict |
|---|---|---|---|---|
| A round in one round trip | 48 | 7.1 to 5.8 | 19.1 to 17.7 | Not kept |
| The same, under G1 | 24 | 6.7 to 5.3 | 23.3 to 20.5 | |
| A client has four requests under way, not one | 48 | 6.5 to 6.5 | 19.5 to 16.7 | Not kept |
| The same, under G1 | 24 | 6.3 to 6.4 | 21.7 to 20.6 | |
| A replica applies on its peer loop | 48 | 6.4 to 6.6 | 18.2 to 18.4 | No gain |
| Two overlapping rounds, not four | 48 | 6.3 to 6.6 | 18.4 to 18.2 | No gain |
| **A voter also feeds the entries that are held back** | 390 | 9.3 to 8.5 | 39.4 to 37.4 | Kept (`700a537`) |

The first four are in `c7a6f56`, and `be3a907` drops them.

**One round trip.** The replica asks the leader for its standing, and a follower for its term and the end of its log,
committed or not. It counts them as a voter does, and applies what the leader calls committed. Unlike
[our first try](../decisions/read-replicas.md#options), no entries come from the leader. But every round of every replica does, and commits'
p99 rose by 2 ms. It is also a second way to confirm a read, with some 250 lines, for a gain that shrinks with the network's
round trip.

**Overlapping requests.** A tenth of the Fleet's cuts wait behind their client's last one. But that same wait merges cuts
when a node is overloaded, and it is what keeps a client's cuts in order. We did not measure overload with it.

**Feeding ahead** changes a few lines. The leader holds an entry back until the followers have applied it, so they have it
to give before any cut needs it.

## The collector

| 18 replicas of 4 cores | A replica's pauses | Cut p99, ms |
|---|---|---|
| G1 with our options | 11 ms at the median | 35 |
| Shenandoah | 0.1 ms | 28 |
| G1 with a young generation of 1 GiB | 17 to 33 ms, every 6 s | 23, against Shenandoah's 21 |

The last two had two event loops and the switches above. A larger young generation stops a node for less time in all, but each
pause is then over the target. We had meant to pack the history and the outcomes into large arrays, and found that they
already are. What survives a collection is the newest value of each changed table.

## What mattered most

The machines. Later, on 24 replicas of 8 cores whose hosts took almost nothing from them, G1 gave 12.9 ms and Shenandoah 11.5 ms,
over 45 s each. Other changes to the cut's path had come in by then, and we cannot say how much is theirs. We had dropped the
first two changes partly because a tenth off 19 ms reaches nothing. Off 11.5 ms, the two together might reach 10. That is the
next thing to try. Over fifteen minutes G1 had 17.4 ms.
