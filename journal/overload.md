# Overload

All figures are measured, in single runs on 18 cores of a shared machine, with three nodes of **one** core. † marks a void run, whose
generator was late. No answer was wrong in any. `harness/compare DIR flood swamp` repeats the two workloads.

## The problem

At twice the capacity of Tidewater the nodes refused nothing. A client has one request under way and gathers later cuts into the next,
and cuts of one table merge. So we had never seen a refusal under load. Two loads do not merge, and **both made the nodes collapse**.

## A flood of new connections

In `flood.json` four cuts in five come from a new client, and the rate goes from 4,000 to 20,000 a second for 12 s. The listener took every
connection and queued it for the event loop. After 100 ms each client connected to a second node, and then a third. In one run the
nodes ran out of open files, no commit was saved for 4 s, and there was an election.

Now `Newcomers` counts the connections that no loop has got to, and past a limit the listener's own thread answers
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
The `Lobby` served all that had passed the barrier in one go, which came to take seconds. Writes waited behind it. At 1.5 s every client sent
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

## What remains

- **Nodes of one core do not always keep their leader.** There were elections in about half of these runs, before and after, in the warm-up as well as
  under overload. We take it that a pause on a full core outlasts [the followers' patience](quick-elections.md).
- With TLS a refused connection is just closed, since the hint would cost a handshake. Its client then retries within 100 ms. We did not measure that.
- A refused cut goes back to the same node. A client leaves an overloaded node only when its probe finds a quicker one.
