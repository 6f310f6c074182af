# A voter that cannot reach the leader

Date: 2027-01-05. Area: catalog. Status: decided.

> **Question.** How can a voter serve when it is cut off from the leader, but reaches another follower?
> **Choice.** That follower relays its calls to the leader, and the leader's calls to it.
> **Deciding fact.** A relay is only a slower network, so the read barrier, the gate and Raft stay exactly as they are.
> **Status.** Built, and tested on real processes with cuts in each direction and in both.

## The problem

An independent check cut the link between the leader and one follower. That follower answered 503 to all 1,372 reads of 90 s, although
it was part of a connected majority, and a read replica in the same place served all the while. It got no entries, and no round of its own could
include the leader. The other follower rightly refused to help it depose a leader that was working.

## Options

The first three were only reasoned about.

| Option | For | Against |
|---|---|---|
| Answer 503 at once | It is the least code. | A client that reaches only this node gets nothing. The cluster also has no voter to spare, since this one falls ever further behind. |
| Pull entries from the other follower, as a read replica does | The safety argument exists. | The node would have two sources for its state machine, the library and the feed, and would have to switch between them. Writes would still fail. |
| Elect the follower that reaches both | No extra hop. | It costs an election, and with five voters there may be no voter that reaches all. |
| **Relay through the other follower** | Reads, writes and replication all work, and the voter counts towards commits again. | One more hop, and the relay carries the entries twice. |

## How it works

The voters already ask each other ten times a second [how fast their disks are](stalled-disks.md). Each answer also names the voters that its sender
reaches. When a voter has been silent for half a second and another reaches it, `Peers` wraps calls for it and sends them to that other voter. Its `Relay` makes
the call directly and passes the reply back. The questions about health always go directly, so they show when the link is back.
A cut in one direction loses the requests of one side and the replies to the other, so both sides turn to the relay.

The followers' questions to the leader, which start quick elections, are not relayed. So a leader that a majority reaches only through relays is still replaced.

## Why it is safe

A read is confirmed if a leader and a majority answered *after the round began* (`ReadQuorum`). The relay asks the callee only once it has the question,
and returns that callee's own answer to that question. It keeps no answers and adds none of its own. The asker counts the answer under the callee's name, so no
voter counts twice. The relay's connection checks the callee's name and cluster, and with TLS its certificate, as the asker's own would.

So a relay can only delay, lose or reorder messages, which the promises already allow of the network and the simulation already does. The simulation needed no change.
The callee takes the relay for the caller. That affects only how long the leader holds an entry back, for which any moment is safe.
A relay must be trusted not to forge an answer, but so must every voter (A5). It relays only between the voters that it knows.

## Limits

There is one relay on a path, never two. Recovery's questions are not relayed, so a voter that has rebooted must still reach all the others directly (9.3).
A read replica still needs the leader itself for writes (10.5).
