# Read replicas

Date: 2027-01-04. Area: catalog. Status: decided.

These replicas kept the whole catalog. [Thin replicas](thin-replicas.md) have since replaced them.

## The problem

The Fleet at its peak needs about 30 nodes to serve its cuts. Each needs every commit, and a majority round for each batch
of reads. Both would naturally fall on the leader: 29 copies of the log, and up to 4,000 rounds a second from each replica,
on the thread that also carries its heartbeats.

## Options

| | Round trips for a round | Verdict |
|---|---|---|
| The library's learners, each running rounds as a voter does | 1 | Not built. The leader sends every copy and answers every round. Joining is an entry in the log, and each learner has a disk, which can be old |
| No disk; the leader sends entries with its answer, and a follower gives its term | 1 | Built (`da6f69b`), and removed (`47e230a`) |
| **No disk; a voter answers the replica from behind its own barrier, with the entries** | 2 | Kept |

In the last, a replica is one more reader of a voter. So it adds no rule to the barrier or the gate, and refuses without a
majority because its voter does. A voter's rounds are shared as before, so the leader does nearly the same work for 29 replicas as
for none. With no disk there is no old disk, and with no entry in the log, joining is starting.

We measured the two that we built on VMs about 2 ms apart, one run each.

| Cut p50 / p99, ms | Fed by the leader | Fed from behind a barrier |
|---|---|---|
| Tidewater, 3 replicas, on noisy machines | 7.8 / 22 | 8.1 / 23 |
| The Fleet, 9 replicas | 7.6 / 21 | 9.5 / 26 |
| MiB/s that the Fleet's leader sent | 59 | 29 |

The leader's feed saves one round trip, as it should, and still misses 10 ms. At the peak the two followers sent 223 MiB/s
each, and all of that would be the leader's. We chose the idle leader. On a network ten times quicker, the round trip
should be worth 0.2 ms.

Our first two comparisons on the Fleet showed no difference at all. The bytes that each voter had sent gave it away: the
trial fell back to a follower whenever a round was late, and a later change to the barrier called most overlapping rounds
late. The figures above are with that fallback taken out.

The price of having no disk is that each restart copies the catalog: 7 s for the Fleet.

[A later try](../runs/a-replicas-wait.md) at one round trip took the entries from a follower.

## Overlapping rounds

With one round at a time, a read waits out the round before its own, and at a replica that happens twice. So where rounds
take over half a millisecond, a node now spreads four over the time of one. We expected the median to fall by a fifth. It
did not move, or rose, since the tunnels between these VMs slow down with each further packet. The tail did fall.

| Tidewater on VMs, p50 / p99, ms | One at a time | Overlapping |
|---|---|---|
| 3 voters | 6.3 / 31 | 7.2 / 21 |
| 3 voters, other machines | 5.9 / 21 | 6.1 / 16 |
| With 3 replicas | 6.0 / 17 | 6.1 / 15 |
| With 3 replicas, and a starved voter | 13.7 / 82 | 13.6 / 35 |

Each is one run, most were void, and the nodes used 7 to 23% more processor. We kept it because all four pairs agree.

## Which voter feeds

At first a replica left its voter only when that failed or fell silent. Then a host took two of a voter's four cores, and
the replicas ran under 100 rounds a second. Now a replica also leaves a voter that is twice as slow as another in its zone.
It never crosses zones for speed, since trying a far voter would itself show in the p99.

Reading the code again found another fault. A replica tried each voter that any voter had heard from, and forgave a failure
after two seconds. With five voters it could go round the unreachable ones for ever. It now counts only voters that answer it.

## A thin link

On VMs, a replica held to 2 Mbit/s made each voter send over 100 Mbit/s. After 80 ms of silence it asked the next voter for
the same entries, and after the last the first again. Being far behind, it got 512 KiB for each pull, and pulled every 10 ms.

| Option | Verdict |
|---|---|
| A longer fixed wait | Not built. It would slow every switch from a frozen voter, and some link is always thinner |
| The voter limits what it has sent ahead | Not built. No voter knows what the others are sending |
| Smaller replies on a slow link | Not built. It would make headway under 3 Mbit/s, where 512 KiB outlasts a pull's timeout. Few catalogs fit such a link |
| **The replica limits what it asks for** | Kept |

There are three limits. A voter that still owes answers gets no new series. A replica that is behind has four pulls under
way, or one if the last was slow. And its patience is twice what the last pull took, 80 ms at least. A timeout counts as
a slow pull only if no other voter answered meanwhile. Otherwise a frozen voter's timeouts would slow the next switch.

`harness/thin-link`, one run each on a busy machine. The figures are Mbit/s to all peers, so the leader's include its log:

| | Leader | Followers |
|---|---|---|
| Before, from the fifth second on | 110 to 220 | 110 to 220 |
| After | 36, as on a wide link | 1.1 each |

On VMs again, at `7ca8048`, the three voters together sent their peers 8.0 Mbit/s beside such a replica, and 6.6 without.

`SubscriptionTest` plays the link. There the old code also never made good an outage of 5 s on a link twice as wide as the
commits needed, since the copies filled it.

## Which node a client reads from

A client used to fall back to the next node in the list. All of a dead node's readers would then land on one neighbour.
Each client now ranks the nodes by rendezvous hashing, so they scatter, and a new node takes only its share.

The list of replicas is hearsay that expires, not part of the log. A wrong list costs a client one retry, and a list in the
log would need someone to remove the dead.

Voters ask for fewer readers as replicas are added, and for none from six replicas each. Six is a guess. At 12 nodes it left
voters and replicas within a third of each other's processor, and we tried no other.

## Measuring the curve

Our first search for capacity used Tidewater's one table, and reported 1,130,165 cuts a second from three nodes. A client
merges its overlapping cuts, so with waits of 20 ms most of those never reached a node. `scaling.json` spreads the cuts over
60 tables, so that a node encodes nearly every one. [larger-runs.md](../runs/larger-runs.md#the-curve) has the results.

That curve was limited by the generators, so we made the nodes small. Nodes of one core collapsed. With two cores, 1,500
clients each and a limit of 200 ms, merging let the rate double while the wait hardly moved. With 3,000 clients each and
100 ms there is a clear knee. Even then, 20 generators gave 185,065 cuts a second on 24 nodes and 41 gave 261,722, on a
later build.

## What small nodes found

**Clients stopped the voters.** When every node was slow, each client asked one more every 100 ms, and so connected to all of
them. That used up the nodes' open files. Two of three voters halted, because they could not write their term. A node now turns
clients away in time (`bfe1912`).

**The storm kept itself going.** With 72,000 clients on 24 cold nodes, one of two runs failed its cuts until the rate had been
cut to a sixteenth. A client now waits three times longer for each silent node (`a2aac08`), and none of the four runs after that
collapsed. But a client's ranking begins with its own zone, so no call would then get past six silent nodes. After two, it now
picks the next by chance (`666f37a`). We found that by reading, and have not lost so large a zone.

## The first Fleet

The first try of the Fleet's writers, on nodes of 4 cores, collapsed within seconds: the collector promoted some 250 MB a second,
and elections followed. It was the same on replicas, which ruled out Raft. We had expected the fan-out to be the limit, and it
has not been.
