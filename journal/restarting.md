# Restarting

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
