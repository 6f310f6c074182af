# Hostile readers

Date: 2027-01-05. Area: security. Status: decided.

> **Question.** What can a key that may only read still do to the cluster, and how is that stopped?
> **Choice.** Whatever a reader can fill is divided: request heads are charged to a principal, cuts wait in a line for each principal, pins' outcomes have a store for each principal, and connections have a budget. The index of outcomes has a secret seed.
> **Deciding number.** With 0.6 s of its own CPU, a reader kept all four nodes' apply threads busy for 35 s.
> **Status.** Built. The limits that remain are in docs/security.md.

An independent review attacked three voters and a read replica, with heaps of 1 GiB, through a key with `read` on one namespace. An honest writer and
honest readers ran under other keys. The machine was shared, so trust the counts more than the times.

| Attack | Before | After |
|---|---|---|
| Releases of a pin that does not exist, under ids chosen to collide | 32 to 40 s of CPU on each node in 35 s, and 13 of 412 honest cuts failed. With plain ids none failed. | 4 to 16 s for four times as many requests. None of 1,536 failed. |
| 31 requests of 64 KiB behind a long poll | Out of heap at 722 connections. | The attacker's connections are closed. No honest call failed. |
| One request of 64 KiB, and then nothing | Out of heap at about 12,000 connections. Netty's decoder keeps a buffer as large as the longest line. | Likewise. |
| Cuts of 127 wide tables and one forbidden table | 28 of 30 honest cuts failed. The node spent 51 s of CPU, and the attacker 4. | None of 50 failed, but the median cut took 162 ms and the median commit 142 ms, against 4 and 7 ms without the attack. |
| Slow queries with long lines, each on a connection that then closes | The heap rose to 654 MiB, and no node stopped. | Not measured. |
| Renewals of a pin with a long holder | An honest outcome was forgotten within 10 s. | A commit's outcome stays. For a pin's, see below. |

## The options

Only the chosen options were built. The others were reasoned about.

- **Colliding ids.** A tree needs no secret, but gives up the three objects to a cohort that keep collections short. A seed costs nothing, and
  the index is in no snapshot, so replicas need not agree on it. The hash is not a cryptographic one.
- **Request heads.** A shorter limit on the line would forbid a cut of 128 tables. Closing a connection after a long line would make such clients
  shake hands for each cut. So heads are charged to the principal. Usual requests stay below the threshold, and take no lock.
- **Costly cuts.** Checking all grants before encoding removes one short reply, but `too_large` is another. A quota of cuts cannot tell cheap ones
  from costly ones, and turns by count would give an honest principal one cheap cut for each costly one. So a turn is a slice of time.
- **Outcomes.** Charging the quota for the receipt's size would still let readers shorten the window to minutes. A store for each principal would let
  many principals multiply the memory. Two stores bound the memory at twice the old limit, and readers cannot reach the commits' store.

## What that review left open

**Costly cuts** have [an entry of their own](sharing-an-event-loop.md).

**The outcomes of requests about pins.** We had feared that a store for each principal would multiply the memory. It does not if the stores share one
budget, and the largest gives up its oldest cohort whenever the budget is spent (`PinOutcomes`). With n principals, each is sure of an nth of 64 MiB.
Refusing a principal that holds its share would have been simpler. But on a node without security everybody is one principal, and refused renewals would
end pins. Commits keep their single store, since a commit would otherwise cost a look-up for each active principal to detect a reused id.

**Connections.** We measured the live heap that 500 connections add, on one node at `e414660`.

| Each connection | Without TLS | With TLS |
|---|---|---|
| Idle after one request | 4 KB | 7 KB |
| An idle call stream | 6 KB | 9 KB |
| After a line or header just too short to be charged | 12 KB | 15 KB |
| With 2,000 headers of five bytes, and no end | 292 KB | 295 KB |

The last row was a surprise: unfinished heads were charged by their bytes, but the decoder had already made objects of their lines. 400 such connections
stopped a node of 96 MiB. Lines are now charged too. Everything else is covered by a fixed price for each connection (`ConnectionMemory`), because exact
accounting would put a lock into every request. A budget that strangers could fill would be a new way to keep clients out, so the oldest stranger gives way.
TLS also takes 10 to 20 KB a connection outside the heap, which the same count bounds. The kernel's buffers are left to the kernel's own limit.

## Wrong guesses

We expected a body of gigabytes behind a long poll to be buffered, but the node stopped reading it. We expected empty cuts to flood the queue, but 30 million
in 8 s failed no honest call.
