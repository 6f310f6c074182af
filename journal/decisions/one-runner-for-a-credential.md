# One runner for a credential

Date: 2027-01-08. Area: queries. Status: replaced, by [runners shared by grants](runners-shared-by-grants.md).

## The problem

In 15 minutes of Tidewater at 16e4f065, the SQL server grew from 3.5 to 5.4 GB. Samples of each process showed no leak in any one: seven runners started in the first seconds, because the first query was slow and the next ones queued,
and each grew to about 880 MB once it was used. Three of them took half a core each, for two queries and two probes a second. Each runner compiled the same code, read the same heads, and checked the same copies.
After a kill, all eight started at once, and new events were hidden for 13 s. Eight clients under the events got 32% of plain DuckDB's queries.

The roofline is one process that follows each table once. What stood in its way is the promise that a crash, a cancellation or a query that is too large fails nothing else.

## Options

| Option | Outcome |
|---|---|
| One elected follower for all runners | Not built. Every runner would still compile, read each head and check each copy. |
| One process, whose death fails all its queries | Breaks the promise. |
| One DuckDB for all queries too | Not built. Its views, two settings that we change for each query, and its limit on memory are global. |
| **One process, in which a call shows nothing until it ends** | Chosen. If the process dies, each call starts over in a runner of its own, where the guilty one fails alone. |

- A query's columns must go out at once, or JDBC cannot cancel. They name the cut's version, so a repeat reads that version, and its columns must be the same bytes.
- A statement, or a second batch, cannot be taken back. Such a call asks to be alone. It bars newcomers and waits as long as it has run so far, 2 s at most. Failing that, it gives way and starts over. So a large result beside other queries may be computed twice.
- Cancelling used to mean killing. Now the call is interrupted first, and the runner is killed only if that fails.
- The shared runner has one query's limit on memory. Several large queries at once therefore end it, and then run apart. That costs time, and keeps the limit as strict.

Four smaller changes came with it. A query checks only the seals of its own columns, where it had checked those of all recent queries. Deleted copies are freed outside the lock. A query reads a log's copied segments until their merged file has arrived.
The follower looks every 8 ms, not 40. **They were not timed apart.**

## Gains

Single runs of `bench-queries tidewater` on 32 cores of their own, at 400,000 events a second, for 20 to 35 s. None of 334,000 answers was wrong. † is from [an earlier run](warm-queries.md).

| | Before | After | Plain DuckDB |
|---|--:|--:|--:|
| Memory at five queries a second, in MiB | 3,635 to 4,114 | 1,433 to 1,482 | |
| Processor seconds for a million events | 8.0 | 7.2 | |
| The five queries' p50, in ms | 35, 75, 96, 59, 75 | 31, 76, 102, 53, 73 | 1, 17, 34, 12, 30 |
| Their p95 | 61, 121, 121, 83, 113 | 69, 269, 236, 142, 178 | 2, 27, 47, 22, 39 |
| Queries a second from 8 clients: under the events; at rest | 34†; 91† | 84; 110 | 130; 115 |
| From 64 clients | | 91; 128 | 133; 116 |
| New events hidden after a kill | 13 s† | 5.2 s | |
| After a freeze of the first of two servers | the whole freeze | 3.2 s | |

**The wrong guess was that latency would fall too.** The medians are the same, and p95 was worse, in a run whose host was more contended (28 s of waiting against 11) and in which the classes were first recorded.

## The collector

The serial collector suited a process with one query. Its log then showed a full collection about every ten seconds, which now stops every query at once. That may be the worse p95. In one run each, at 60,000 events a second on eight overloaded cores,
the runner paused for 4.3 s in all and 741 ms at most with it, and for 1.6 s and 149 ms with G1. The second run's host was busier, and its queries slower, so those runs say nothing of latency. Runners now use G1.

## A restart

A first query loads 11,000 classes, and which ones depends on the stores. A training run at build time would need a server of each kind. So the server records the list of a runner that has served. On a busy machine, a start and a first query on S3 took
7.7 + 19.5 processor seconds in the server and its runner without the record, and 3.3 + 6.7 and 3.7 + 5.7 with it. Of the 2.1 s that the first query still took on quiet cores, 1.0 went to opening the store on S3 and reading the cache's index.

A further 0.4 to 0.6 s went to the first manifest, whenever that came. So a runner that has recorded classes now makes an S3 client and reads a manifest in memory while it unpacks DuckDB.

Nothing in a frozen server can help its clients. `SqlServerClient` now takes several, and probes the one that it waits for with a call that needs no slot.

## What is left

- A query waits for a hand-off's files, although it has their rows in copies of cached files. Nothing in a cut says that they are the same rows.
- The trial plan takes 7 to 8 ms of a count's 21. Its ten small statements took twice as long on a DuckDB of 32 threads as on one of one thread, since each wakes workers. Parsing now has one thread. The trial must share the query's transaction, for `now()`.
- With 64 clients, every query waits about 570 ms for a slot, a count too.

## A mistake

I assumed that Flight runs `DoGet` on its executor, and had the link's thread listen for signals afterwards. It runs it inline, so every large result waited for ever. The new tests found that.
