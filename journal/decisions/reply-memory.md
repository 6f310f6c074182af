# A memory budget for replies

Date: 2027-01-05. Area: catalog. Status: decided.

> **Question.** How does a node keep replies from exhausting its heap, when a cut may name 128 very large tables and a client may never read it?
> **Choice.** One budget, an eighth of the heap, counts a reply while it is encoded and while it waits to be read. Clients that have stopped reading are disconnected when room is short.
> **Deciding number.** An independent review stopped a node of 1 GiB with one GET of 128 tables of 32,768 columns.
> **Status.** In force. The code is `http/ReplyMemory`, and the test is `LargeRepliesIT`.

## The problem

Requests had a budget and replies had none. A reply could take memory in three ways:

1. While it was encoded. JSON is about five times the size of a table in memory, and the encoder's array doubled as it grew.
2. While it waited for a slow client. Each call stream could queue a megabyte plus one reply, and the number of streams was not part of any sum.
3. While an event loop gathered replies to share a system call. One turn of the loop could gather a megabyte for each connection.

## The options

All but the last were only reasoned about.

| Option | Why not, or why |
|---|---|
| A fixed limit on the size of a reply | It does not bound many replies at once, and no one number fits heaps of 256 MiB and of 12 GiB. |
| Stream each reply, as a backup is streamed | Nothing would be too large. But each slow reader would need a thread, or an encoder that can pause, and would keep an old catalog alive. |
| Refuse a reply unless its whole size fits the budget | On a node without security every client is the same principal. About fifty frozen clients would hold that principal's share for ever, and then every cut would be refused. |
| **Count only what is large or unsent, and evict stalled clients** | A usual reply is encoded and taken by the socket without touching the budget or its lock. A frozen client loses its connection to the next client that needs its room. |

A principal may hold only as much as remains free, which is the rule for requests too. A client gives way to its own principal after one
second without progress, and to other principals after thirty. So an attacker cannot evict a slow but honest reader of another principal.

The price is that a reply larger than a sixteenth of the heap is refused with `too_large`. The error says what to do.

## What else changed

- An event loop sends what it has gathered for a connection once that reaches 32 KiB.
- Slow queries, such as walks through history, ran on the same few threads as the parsing of large commits, first come first served. They now have threads
  of their own, on which principals take turns (`http/QueryPool`).
- `GET /v1/cut` in JSON used to encode every reply anew on those threads, and was not counted in `fedcat_cuts_total`. It now uses the same cache as the other routes.
