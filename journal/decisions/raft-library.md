# SOFAJRaft, with our own transport

Date: 2027-01-04. Area: catalog. Status: decided.

## The problem

Consensus is not our idea, so it should come from a library. We need more of it than most users do: no stale read, a
follower that repairs itself from an empty disk, failover in well under a second, and a place to stand between the
library and the network, where the gate of [old-disks.md](old-disks.md) can stop votes.

## Options

These figures come from earlier research: three voters on loopback, 200-byte commands, real syncs.

| | Ratis 3.3.0, tuned | SOFAJRaft 1.4.1 | MicroRaft 0.9 |
|---|---|---|---|
| Commits a second, 1,024 under way | 50,000 | 181,000 stock; 239,000 on a plain transport | 449,000 |
| Median failover after a kill | 516 ms | 441 to 479 ms | 1,919 ms |
| Trials in which a resumed leader read stale | 10 of 10 | 0 | 0 |
| An emptied follower | stuck while idle | repaired in 0.2 to 0.5 s | stuck |

MicroRaft is the fastest, but its heartbeats are whole seconds. Ratis breaks the one promise that we cannot bend. So
SOFAJRaft does elections, replication, snapshots and changes of voters, and nothing outside `server.raft` names its types.

## What we kept out of it

- **Its transport.** The gate needs one of ours, and without Bolt no Hessian deserialiser faces the network. Requests go
  straight to the node's handlers, so the library's commands for changing voters cannot be reached by a peer at all.
- **Its ReadIndex.** See [read-barrier.md](read-barrier.md).
- **Its log store.** See [log-store.md](log-store.md).

## Traps

Found by reading its source, unless a test is named.

| The library | So we |
|---|---|
| does not sync the term and vote by default, and carries on if storing a new term fails | turn syncing on, and halt |
| connects while it holds its node's lock | tell it that every peer is connected, and fail sends instead |
| knows a peer only as `host:port:index` | write the name into the host and the HTTP port into the index, so that its configuration entries are our directory of nodes |
| tells the state machine nothing of configuration entries | follow each with a tick, which readers can wait for |
| lets a lone voter elect itself while it starts, with no message to stop | refuse its vote for itself, in `TermStore` |
| calls a new voter caught up when it is within 1,000 entries, even with an empty log (an acceptance test) | wait until that voter is cleared |
| refuses a pre-vote from a voter that it has not yet heard of (an independent review) | grant it ourselves when the candidate's log is ahead |

## Doubts

It had 26 commits in its last year, from maintainers in their spare time. We lean on two things that are not its API: that
a peer id's host is opaque, and that a heartbeat may be handed to it from our side. An upgrade must check both.

## A follower that is sent only heartbeats

In one run of `OldDisksIT` a follower never caught up. The library's source gave a cause. A leader may start a snapshot
while appends are unanswered. If one of those is then refused, it forgets all that is under way, but stays in its state for
snapshots, and ignores every later wish to send one. `CatchingUpTest` now stages that on the real library, by holding 257
appends. Without a cure the follower stays behind.

| Cure | Verdict |
|---|---|
| After three quiet seconds, hand the leadership over (`0b533bd`) | Built, and removed. It needs a third voter, and every writer feels it |
| Turn a refusal into a failure while a snapshot is under way | The library queues replies that come out of order, so a refusal may be past us before the snapshot starts |
| Turn every refusal of entries into a failure | A probe can be crossed too, and its refusal is needed |
| If only heartbeats follow a snapshot, fail one and refuse the next | Built. The failure ends the wait, and the refusal asks for a probe. It has no timer, and where nothing was wrong it costs one probe |
