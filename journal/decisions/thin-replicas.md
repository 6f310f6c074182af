# Thin replicas

Date: 2027-01-05. Area: catalog. Status: decided.

**Question.** A read replica of the Fleet took 5.5 GiB and 22 s to start, and its cuts made three round trips in a row. What must a replica keep, and who must count its majority?

**Choice.** A replica is a coherent cache of the tables that its clients read. It pulls deltas from the leader and counts the quorum itself.

**Deciding number.** Under the Fleet a replica takes 0.85 GiB in place of 5.5, and serves as many cuts.

**Status.** Kept. It replaces the full replicas of [read-replicas.md](read-replicas.md).

## The problem

A full replica ran the whole state machine. It parsed and checked every commit, and kept claims, outcomes and recent history that no cut
needs. It began by copying all of that. Yet nearly every request to a replica is a cut, which needs one table, the clock and the grants.

## What to keep

| Option | Verdict |
|---|---|
| The whole state, as before | The baseline below |
| The newest value of every table | Not built. Its start and its memory would still grow with the catalog, and nine tenths of the Fleet's tables are hardly read |
| The tables that are read, with each replica's subscriptions kept by its voter | Not built. It sends the fewest bytes, but a voter would encode for each replica, and a change of voter would have to carry the subscriptions over |
| **The tables that are read, with one stream of deltas for all replicas** | Kept |

A voter encodes what each entry changed once, as the deltas that cuts already use. A replica applies those of the tables that it has, and skips
the rest. A created or dropped table is only invalidated.

We had feared that a miss would cost a round trip, and that misses would then be the p99. But a cut must wait for a round anyway. So the
replica notes the miss before the cut takes its ticket, and that round's pull brings the table. Since a miss is nearly free, eviction
needs no record of reads: the table that was loaded first goes first.

Every other read is a `Query`, a value that the replica passes to a voter. That removed the replica's fetching of history, its auditor, and the
queue of entries behind a loading copy.

## Why it is safe

**The cache is one version.** A `CachedCatalog` at entry *i* holds, under each name that it covers, what the catalog had at *i*. That holds of the
empty copy. Each entry's changes name every table that the entry changed, and the replica applies the delta or forgets the table. It applies
entries in order and with no gap. It adds a table only if the voter read that table at the very entry that the replica has reached. Keys and grants
change in the same step, so a cut's rights and its tables are of one version. Voters send only entries that a leader has revealed, and those are committed,
so it does not matter which voter sent which.

**The version is fresh.** A read is served from exactly the entry that a round confirmed, or from one that a later round confirmed, and the round began
after the read arrived. There are two kinds of round.

1. *From behind a voter's barrier.* This is as before: the voter's own round begins after the pull arrives.
2. *Counted by the replica.* The replica sends its pull to a voter L, and asks other voters for their terms. L answers at once only if it is the established
   leader of a term T, and sends its voters and the last entry R that it has revealed. The replica serves R once a majority of those voters, L included, have
   answered this round with a term no later than T.

   Suppose that an entry beyond R had been acknowledged or served before the read arrived. L did not reveal it in term T, or L would have named it. A leader of an earlier term did not, since L
   became established by revealing an entry that follows all of theirs. So a leader of a later term did, after a majority had moved to that term. That majority shares a voter
   with the replica's, which answered after the read arrived, and so with a later term. That is a contradiction.

The second is the rule by which voters confirm their own reads, and runs the same code, `ReadQuorum`. So it inherits that rule's handling of
old disks and of changing voters. Two things differ. The replica adds no answer of its own. And a quorum counts only if it is for L: one of the
other voters may be a later leader, whose quorum would include L's old term and say nothing of R. What the replica believes about who leads and who votes
decides only whom it asks.

**Queries.** A query passes the replica's barrier, which checks its grants. The voter then answers from a confirmed catalog that is no older. That is what a
voter's own queries do when they wait for a thread.

**What is weaker.** A full replica computed its own running hash, so it refused to serve beside a leader whose state machine had diverged. A thin replica believes
its voter, as that voter's own clients do, until the voters' audit stops the one that differs.

| Check | |
|---|---|
| The catalog's simulation | a cache that sees only the changes must equal the catalog after every entry |
| The consensus simulation | `ReplicaRoundsTest` has the counter-examples, and random walks add replicas that ask any leader and any voters |
| Planted bugs | `replica-trusts-leader` and `replica-serves-ahead` |
| Real processes | `ThinReplicaIT`, `ReadReplicasIT`, and torture with replicas |

## What a hostile reader did to it

An independent review of `01c58de`, with only a key for reading, found two faults.

**Waiting cuts kept evicted tables alive.** A large JSON cut waits for a thread, and held its tables meanwhile, in no budget. On a voter those are mostly the
catalog's own objects. On a replica, the reader had the tables evicted and loaded again between its cuts, so each cut held copies of its own. A heap of 512 MiB was full after 40 s.
Commits to large tables could do the same to a voter.

| Option | Verdict |
|---|---|
| Take the cut only when a thread is free, as queries do | Not built. A replica may have evicted the tables by then, so the cut could go round for ever |
| Charge each cut its tables' full size | Not built. It would refuse many honest cuts of one table, which cost nothing extra |
| **Charge a principal once for each table object that its cuts wait with** | Kept, as `RetainedTables`. It has an eighth of the heap, and also counts binary cuts of several steps |

A principal's only waiting cut is always admitted, so the bound is the budget plus one cut for each principal. Small cuts never touch the budget.

**Invented and forbidden names slowed everybody's cuts.** We had taken a miss to be nearly free, which holds only while misses are few. Names were loaded before the grants were
checked, all principals' misses waited in one line, and a name without a table evicted real tables. Now nothing is loaded for a read that the grants forbid. Each principal has a line of
misses, of which a pull takes at most 256. Names without a table evict only each other.

| The attacker asks for | An honest reader's median cut, as a multiple of its usual: before | After |
|---|---|---|
| forbidden names | 54 | 0.9 and 1.0 |
| absent names, 8,000 cuts at a time | 33 | 2.6, 3.8 and 4.2 |
| absent names, 64 cuts at a time | 15 | 2.6 |
| absent names, and large JSON cuts that it never reads | 6, until the replica died | 2.0 and 2.7, for all 70 s |

The last of several figures is of `55d537d`, and the others are of the same change just before it landed. These runs shared a busy machine, and the slowest honest cut took 0.6 s. What remains: a principal that may read more tables than the cache holds can still evict other principals' tables, and
its misses lengthen the rounds that all cuts wait for.

## Measurements

All are the Fleet on 3 voters, 9 replicas and 8 generators, each a VM of 8 cores. **All are void**: the hosts were busy, and grew busier from one run to the
next. [thin-replicas.txt](../runs/data/thin-replicas.txt) has every run's digest. These are one run each, of 30 s, in this order, on the code that became `1f1b547` and on its parent.

| | Cut p50 / p99, ms | A replica's MiB resident | Its cores | MB/s from the voters to each replica |
|---|---|---|---|---|
| The ceiling | 8.6 / 54 | | | |
| Thin, counting the quorum | 20.6 / 81 | 840, with a heap of 640 | 1.3 | about 1.4 |
| Thin, behind a follower's barrier | 21.5 / 80 | 830 | 1.2 to 1.5 | |
| Full | 20.9 / 103 | 5,520, with a heap of 5,120 | 1.2 to 1.6 | about 3.3 |

We had expected a thin replica to use less processor, and it does not: serving cuts was always most of its work.

Separate runs could not tell the two kinds of round apart. So in one run of 100 s the clock switched between them every five seconds. Counting the quorum lowered the
median second's p50 from 26.4 to 23.6 ms. It did not lower the p99, which was about 95 ms either way, and the commits' p99 was about 85 ms without it and 95 with it. We kept
it for the median. The limit of 12 replicas is a guess; we tried the leader with nine only.

**Sparing the leader its readers did nothing.** With no readers on the leader (`048999b`, undone in `8864251`) the p50 was 28.4 and 29.8 ms, and with them 28.7.

[docs/scaling.md](../runs/the-fleet-on-many-machines.md#with-thin-replicas) has the runs of 15 minutes.

Torture found no violation in four runs with replicas, of 2.4 million operations and 173 faults, and reported the planted bug under 3.3 and 5.1. With the check for L's own quorum
taken out, `ReplicaRoundsTest` fails, but the random walks do not.

## How a replica answers

A replica starts with only the keys and grants. For each batch of reads it **pulls** from a voter the new changes, and the tables that it lacks. So a miss costs no further round trip.
A majority [confirms every cut](#why-it-is-safe) after it was asked for:

| When | The replica pulls from | Round trips |
|---|---|---|
| there are up to 12 replicas | the leader, while it asks enough followers for their terms | one |
| there are more, or those voters are silent | a voter in its zone, preferably a follower, which runs a majority round | two |

It leaves a voter that fails, is silent for 80 ms, or is twice as slow as another in that zone.

It answers new cuts, the clock, keys, grants and waits for a table's next change itself. Writes go to the leader.
Other requests go to a voter in the sender's name, after a round, and also to another if the first is silent for 300 ms.

- For replicas, a voter keeps about two minutes of changes, in at most a thirty-second of its heap and 32 MiB. A replica empties its cache if it falls further behind,
  or is the only one and is away for over three seconds.
- A replica whose link cannot carry the commits refuses reads until it has caught up. It then has one pull under way, which lasts while bytes keep coming, and costs the voters
  [about 3 Mbit/s](read-replicas.md#a-thin-link), as `harness/thin-link` shows.

Java tests use `LocalCluster.in(dir).replicas(2)`, or `addReplica()`, which takes one of a proxied cluster's `spareNodes`.
