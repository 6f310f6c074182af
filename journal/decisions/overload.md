# Overload

Date: 2027-01-05. Area: catalog. Status: decided.

> **Status.** The queues are in force. When an overload counts as lasting, and what the client then does, is now decided as in [admission.md](admission.md).

All figures are measured, in single runs on 12 to 18 cores of a shared machine, with three nodes of **one** core. † marks a void run, whose
generator was late. No answer was wrong in any. `harness/compare DIR flood swamp apart-capacity apart-twice` repeats the workloads.

## The problem

At twice the capacity of Tidewater the nodes refused nothing. A client has one request under way and gathers later cuts into the next,
and cuts of one table merge. So we had never seen a refusal under load. Two loads do not merge, and **both made the nodes collapse**.

## A flood of new connections

In `flood.json` four cuts in five come from a new client, and the rate goes from 4,000 to 20,000 a second for 12 s. The listener took every
connection and queued it for the event loop. After 100 ms each client connected to a second node, and then a third. In one run the
nodes ran out of open files, no commit was saved for 4 s, and there was an election.

So the listener counts the connections that no loop has got to, and past a limit its own thread answers
`503 overloaded` with `Retry-After`. It parses nothing, and takes about 40 µs. Clients that are connected come first.

| While 20,000 are offered | Served a second, once settled | Commit p99, ms | Well again after |
|---|---|---|---|
| As it was† | 8,000 to 13,000, after 4 s each | 1,827 | over 8 s |
| Refuse as soon as 512 are queued; the client pauses 1 to 2 s, then twice that | 17,000 | 120 | 2 s |
| First let a burst queue for 1 s† | 10,000 | 377 | 4 s |
| For 300 ms† | 12,000 | 156 | 3 s |
| **Also a second pause of 4 to 8 s** (`8a6bfbc`)† | 13,500 | 110 | 4 s |

We did not take the best row, because a failover is a burst too, and a client that is turned away waits a second. With 9,000 clients that
keep no second stream, and 850 new ones a second, we killed a follower and the leader. Nodes of 3 cores turned nobody away, and the longest wait was
214 ms (with the allowance of 1 s). Nodes of 2 cores turned 545 connections away, and the longest wait was 537 ms (300 ms). No cut failed.

The last three rows also ask a third node when the second refuses, which adds refusals. We did not tell the two causes apart.

**Keeping 80% of the peak is not shown here.** The peak is 17,000 or more, and the last row is 79% of that, at only a little more than capacity.
Retries feed themselves: 26,000 refusals a second take a third of each core. Twice the capacity cannot be offered from one address.
Near 14,000 connections a second to a node, the kernel's search for a free port fills the generator's threads, which is why those runs are void.

What else we tried:

- **Asking another node at once after any refusal.** All nodes are flooded together, so it only adds refusals. That run had more clients
  too, and served 6,000 a second†.
- **One node alone,** offered 14,000: it served about 6,000†, and ran into the same search for ports. **Three nodes on one core** told us nothing.

## Connected clients with many tables

In `swamp.json` 6,000 clients ask for cold cuts of 2,000 tables, beside 700 commits a second. A gathered request is then as much work as its cuts.
The `ReadQueue` served all that had passed the barrier in one go, which came to take seconds. Writes waited behind it. At 1.5 s every client sent
copies, and at 3 s it gave its stream up.

Now it serves for 5 ms and lets the loop read its sockets. Once it is 500 ms behind, it refuses new reads as they arrive.

| Offered for 12 s | | Served a second | Commit p99, ms |
|---|---|---|---|
| 225,000 | As it was | all for 8 s, and then **none** for 3 s; still failing 6 s after the load had gone | 13,763 |
| 225,000 | Slices and refusals; the client sends the same request again | 67,000 | 86 |
| 225,000 | **The client asks anew, for the cuts that are still wanted** | 94,000 | 76 |
| 125,000 | The same | 122,000 | 40 |

So at 1.8 times their peak the nodes keep 77% of it, which **misses** 80%. Cuts that are served then wait about 4 s, since a client sends its oldest first.

There is a price. The old code served more at first, we take it because starved commits and rounds left it the whole core. An overload of a few
seconds used to fail no cut, and now fails some.

## Telling the caller

After those two steps the nodes refused quickly, but callers did not hear of it. A client tried until the cut's time was up, so a served cut
waited 4 s, and any other 5 s. Failing a cut at the first refusal would be as wrong, since a failover or a cold start fills a queue too.
Only time tells them apart.

So since `455659e` a refusal says how old the overload is. `Overload` governs both queues, in place of the limits above. In 5 s it shortens the queue, and raises the
hint from 200 to 1,000 ms. A client asks other nodes before it pauses. Once its pauses on the longest hint add up to half its timeout, it
**rests** after each refusal, and fails cuts without sending them. [operating.md](../../docs/operating.md#when-a-node-is-offered-too-much) has the rules.

The machine was too busy for a generator at full rate. So we chose the rules on nodes that were made to spin for 100 µs a cut, with 1,000 clients.
Their capacity was 18,340† cuts a second at a p99 of 500 ms, and they were offered 40,000 for 14 to 25 s. These are the seconds after the onset.

| The client gives up | Served a second | Their p99 | Refused, p99 |
|---|---|---|---|
| When the cut's time is up, as it was† | 17,000 | up to 5 s | about 5 s, as time-outs |
| At the first longest hint; a quiet second ends the overload† | 15,000 | 0.3 to 1.6 s | 0.07 to 0.4 s |
| The same, but it takes three quiet seconds† | 15,700 | 0.3 to 0.4 s | up to 0.2 s |
| Only once one call has waited 1.5 s† | 18,500 | 1.9 to 3.3 s | 0.2 to 1.9 s |
| **Once its pauses add up to half its timeout**† | 19,000 | 0.3 to 0.4 s | up to 0.2 s |

- In the second row, we take it, all clients rested at once. A node took the quiet for the end, and the long waits began again.
- The third row settles soonest, in 7 s against 10. But cold nodes can give the longest hint too, and it ignores a caller who has asked for a long timeout.
- In the fourth, some clients were never refused twice in a row, and went on waiting.
- The machine's load moved between 60 and 110, so the differences in what was served mean little. The losers differ by a few lines, and were not committed.

On real nodes the served rate then swung between 100,000 and 200,000†. A full queue sheds more clients than it must, and they stayed away for up to 2 s.
So a client that was being served now first rests a quarter of that, and the queue may be 200 ms long, not 150. That run shared its cores,
so we do not know how much of the gain is theirs.

### Twice the capacity

`apart.json` has 3,000 clients ask for cold cuts of 2,000 tables, beside 700 commits a second. Its capacity is searched up to a p99 of **500 ms**,
since at 10 ms it would be a fraction of what the nodes can do, and easy to keep.

| Capacity | Offered | Served | Their p50 / p99, ms | Refused, p50 / p99, ms | Commit p99, ms |
|---|---|---|---|---|---|
| 246,754, from an earlier search | 460,000 | 218,868, or 89% | 283 / 522 | 0.05 / 219 | 22 |
| 207,494 | 414,988† | 243,377, or 117% | 289 / 473 | 0.08 / 217 | 24 |

Every cut that was not served had a hint, and no commit was refused. In the second run we also read the logs: there was no election. Its search shared
the machine with torture, and so came out low. **Both are timed after the onset**, 20 and 28 s into the overload. In the onset callers wait up to 5 s,
and in some seconds a quarter of the capacity was served, or far less.

A generator that cannot keep up shows a collapse that is its own. With 20 GiB of heap it stood still for 4 s at a time, and next to nothing was served. It needs about 40 GiB.

### Transients

On nodes of 2 cores, `tidewater-failover` failed no cut, and nothing was turned away. Then 9,000 clients, with 850 new ones a second, met two killed leaders
4 s apart, a killed follower and a paused leader. In two runs the nodes turned 205 and 2,609 away, no cut failed, and the longest waits were 373 and 164 ms.

## What remains

- **The onset takes 10 to 20 s.** A client sends its oldest cuts first, so much of what is served then comes too late.
- **Cold nodes of one core still fail cuts** when thousands of clients begin at once, as they did before. A cold start that outlasts a client's patience is taken for an overload.
- Only a client that lives long learns to give up. One that is made for a single cut waits seconds, so we claim nothing new for the flood.
  With TLS a refused connection gets an alert, which cannot say that the overload has lasted.
- A request holds at most 128 tables. So a few clients that each ask for very much may queue in themselves, and time out with no refusal. We did not try that.
- Movers' cuts are refused like any others. The p99 of the hand-off lag was 4 s.
- **Nodes of one core do not always keep their leader.** There were elections in about half of the runs of `flood` and `swamp`, in the warm-up as well as
  under overload. We take it that a pause on a full core outlasts [the followers' patience](quick-elections.md).
