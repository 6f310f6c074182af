# Restarting

Date: 2027-01-04. Area: catalog. Status: decided.

## The problem

`workloads/range/wipes.json` kills a majority for one second. On a busy machine there was once no cut for 8.6 s. A
second run had 2.8 s, so something varied by seconds. All figures below are measured, on a shared machine with four cores
for each voter, from that workload's disks: 10,000 tables, a snapshot of 54 MB, and 61,000 entries in 70 MB of log.

## Where the time went

From a wall-clock profile, which itself slowed the start by about a quarter:

| Step | Seconds |
|---|---|
| Logging and the configuration, nearly all of it loading classes | 0.65 |
| Checking the log, and reading it again for the voters | 0.4 |
| The rest of the Raft library and the peer port | 0.35 |
| Loading the snapshot, if there is one | 0.8 |
| Applying the whole log, if there is none yet | 4.2 |

The election takes another 0.2 to 0.3 s. The last step is the one that varies, and it mattered only through who won. A leader
serves nothing until it has applied its log, and no follower can confirm a read without it. So when a voter that had just
restarted won, everyone waited for its replay, even a voter that had applied everything.

We guessed that class loading was the whole story. It is 0.85 s of the start, and does not vary.

## Options

| Way | Verdict |
|---|---|
| Snapshot more often | Shortens every replay, but costs the cuts all day for a rare event. Left to `snapshot_every` |
| A voter that must replay does not stand | Its log may be the longest, and then nobody else can win |
| It hands over once elected | The library refuses until the entry that opens the term is applied, which is after the replay |
| Followers confirm reads by equal logs meanwhile | A new rule in the barrier, where a mistake is a stale cut. Commits would still wait |
| A follower that has applied the leader's whole log stands | Built, in `LeaderFailureDetector`. An election is safe at any time |
| Record the classes (AppCDS) | Not tried for nodes. On JDK 17 the archive must be made for each class path and JDK |

Our first version stood as soon as its log equalled the leader's. That could be just before the leader wrote the entry that
opens its term, and it took three more terms. It now waits for that entry.

## Results

Three voters start at once. One has a recent snapshot and two have none. Seconds until the first read is served:

| | A voter without a snapshot is elected first | The one with a snapshot is |
|---|---|---|
| Before | 7.0 / 7.4 / 6.9 | 2.6 / 2.6 |
| With the take-over | 2.4 / 2.5 / 2.5 / 2.4 | 2.6 |
| And with the log read ahead, 64 KiB at a time | 2.4 | 2.4 / 2.3 / 2.3 / 2.3 |

Logging is also set up beside the configuration now, in the last two rows. In one run of `wipes.json` afterwards there was no cut for 2.4 s,
of which one second is the fault.

A voter that must replay still serves its own clients only after 6.4 to 7.0 s. If all must, so long is the outage.

## Restarting in a crowd

Nodes of one core that restarted during an overload had taken 14 to 44 s to recover from it. A voter that replays can serve
nothing, but it spends time on turning clients away. So we tried keeping its HTTP port closed until it had nearly applied its
log, for 30 s at most (`86659f5`).

`fedcat bench workloads/swamp-faults.json --node-cores 1`, on a shared machine, before clients learnt to shed an overload.
Each figure is one run: the seconds from the burst's end to a second with no failed cut. All runs were void, and no answer was wrong.

| Each node has | Port open | Port closed |
|---|---|---|
| a core | 3, 4 | 5; and 24 beside two other benchmarks |
| half a core, beside a busy loop | 15; and 11 beside other work | 10, 9 |
| a core of a machine with three times too much work | 40, with generators that were seconds late | 12 |

By the nodes' logs the replay did end sooner: in 11 s instead of 15 or 16 on a core, and in 12 instead of 22 on half of one.
But clients gained little, and nothing on a whole core. And `/healthz`, `/metrics` and `vouch` were out of reach meanwhile,
so a supervisor with a short probe could have killed the node at every start. **We removed it.**

We had taken the long recoveries for the nodes' own. Here they came only when other work shared the cores.

## A voter of the Fleet

A voter with 100,000 tables took 9.1 s to serve again, against a target of 5. Its snapshot has 213 MB. In a profile of the loading, checking the invariants took two fifths, and adding
tables and claims to immutable maps one by one took most of another fifth. All of it ran on one thread, after the rest of the start.

Since `560bf94` the snapshot is read while the library and the log are set up, the maps are built at once, and the checks run on all cores. Nothing waits for the check of the history's files, because each entry is checked when it is read.
We first ran the invariants' checks in the background. That was quicker, but a node could have answered from an impossible state, which promise 9.5 forbids.

One follower, on a VM of 8 cores, was killed and restarted a second later, beside the Fleet's 10,000 commits a second. The two builds took turns. The host's speed varied by a factor of two.

| Seconds from the launch | `c3292ce` | With the change |
|---|---|---|
| until the snapshot is loaded | 5.7 / 5.4 / 5.4 / 3.2 | 3.5 / 3.8 / 2.5 / not noted |
| until it serves | 9.8 / 11.2 / 10.7 / 7.3 | 7.1 / 10.7 / 6.1 / 5.7 |

On another VM the new code took 9.6 to 11.0 s. **The target is missed.** What remains is the replay of up to 250,000 commits and of those that arrive meanwhile, at 15 to 20 µs each on these machines.
Stopping at the first compiler made it slower, and so did compiling sooner. Twice as many snapshots would save about a second, and would cost the cuts all day.

### After an outage

The Fleet ran on 3 voters and 9 replicas, and the leader and a follower were killed for 30 s, twice in each run. Both runs are void, with generators 14 ms late, and no answer was wrong.

| | The same change, with replicas that copied the whole catalog: minute 3 | Minute 12 | `560bf94`: minute 3 | Minute 11 |
|---|---|---|---|---|
| From the restart until 99% of each second's cuts are served | 8 s | not within the 37 s that were left | 8 s | 10 s |
| Leaders elected | 1 | 4 or more | 2 | 3 |
| Until hand-offs are on time | 26 s | over 32 s | 23 s | 27 s |
| Until the two voters serve | 12 and 25 s | 13 and 15 s | 11 and 12 s | 10 s |

`560bf94` reaches the targets of 10 s, 3 elections and 30 s, with nothing to spare. In the outage that did not end, the surviving voter's host was taking much of its time, and the voters were busy while the replicas were nearly idle.
We take it that the clients had moved to the voters, which served first. We have not shown that this cannot happen again. A voter could vote before its snapshot is loaded, which would bring the election forward by 3 or 4 s. We did not build that.
