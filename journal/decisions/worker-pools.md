# Worker pools

Date: 2027-01-05. Area: workers. Status: decided.

**Question.** How does one process run the workers of a thousand tables, share them with other processes, and keep a broken table from delaying the rest?
**Choice.** Each table has a pool claim, and pools take claims from whoever has most. Inside a pool each kind of worker has a queue with a share of the processors, and a blocked round gives up its slot.
**Deciding number.** On 4 cores, 1,000 tables of 100 events/s kept every event's stay in the log under the 30 s period, for 15 minutes. The first version took 131 s.
**Status.** In use. The same load through a SQLite row store misses the period, and 500 such tables keep it.

## The problem

One table took five commands and five JVMs, with 1.27 GB in all. A thousand tables would have taken 5,000 JVMs.

## Where the move policy lives

It is a field of the source, and changes with the schema id. So backups, history and `table show` have it with no further code, and a pool learns of a change from the
listing's schema id. A warm cut is no larger, and a cold one gains a byte for each source without a policy. A source without a policy does not move: a default would have made a pool move the
rows of every table whose owner runs movers of their own.

## Dividing the tables

We reasoned these through, and built only the last.

| Option | Against it |
|---|---|
| Every pool runs every table, and the workers' own claims decide | The first pool would publish everything. Renderers take no claim, so their work would be repeated. Every pool would poll every store. |
| Hash the tables over a list of live pools | It needs a membership service. A pool that is listed but cannot claim a table would leave it to nobody. |
| **A claim for each table, and taking from the pool that has most** | It balances numbers of tables, and not their load. |

[Workers take turns](workers-take-turns.md) rejected taking claims by force, because that aborts copies. A pool claim allows no commit, so taking it aborts nothing: the former holder finishes its rounds
under its own claims. For the same reason the pool adds nothing to the argument that each row appears once.

## Scheduling

A thread for each worker would be 5,000 threads, with no bound on how many buffer rows at once. A fixed set of threads would be used up by a few tables whose store hangs, and store calls cannot
be interrupted, since that closes shared file channels. So a slot is held only by a round that is using the processor, which the scheduler samples every 200 ms. With that check disabled,
`PoolFaultsLongIT` fails.

At their usual intervals the publishers alone would ask for 10,000 rounds a second. Each queue therefore has a share of the processors, and stretches its jobs' intervals when it has used that. We preferred this
to intervals that grow with the number of tables, because idle tables use little of a share and leave the rest to busy ones. The shares were chosen once and not tuned.

## Measurements

`PoolMeasurement`, on a VM of 8 cores. The pool had four of them and a heap of 2 GiB. Three nodes and the producers had the others. Each table has a local log of four lanes, of which the first
gets half of the events, and moves to files with `leave: 0s, every: 30s`. Each line is one run, and adds to the line above. The first three are of code that was not committed.

| Change | Longest stay in the first minute | Later | Cores | Peak memory |
|---|--:|--:|--:|--:|
| The first version | over 60 s | 131 s, and growing | 3.9 | 1.5 GB |
| Writers of Parquet share one DuckDB database | over 60 s | 64 s, then 38 | 3.9 | 1.2 GB |
| A random first interval; renderers on their own threads; upkeep yields to movers | 37 s | 33 s | 3.6 | 1.1 GB |
| Hand-offs begin a tenth of the interval early (`44865e9`, beside 100 hung tables) | 29.9 s | 29.8 s | 3.7 | 1.1 GB |
| A cleared block is left alone for an interval (`fb314f3`) | 28.7 s | 29.2 s | 3.6 | 1.4 GB |

The pool uses most of its cores in every run, because publishers and upkeep use all of their shares. Movers took 42% of its samples in the third run.

Through a SQLite row store, with a hand-off into it and another out of it in each period:

| Tables | Change | Longest stay | Peak memory |
|--:|---|--:|--:|
| 1,000 | As at `44865e9`, stopped after three minutes | 107 s | 4.6 GB, and growing |
| 1,000 | SQLite keeps few pages, and cleared blocks are left alone | 113 s | 2.0 GB |
| 500 | The same (`fb314f3`) | 29.5 s | 1.2 GB |

We checked what two of these changes cost a single large table, with one pair of runs each. At 400,000 events/s into files, movers took 1.62 cores with a database for each file and 1.57 with a shared one,
and the same memory. At 200,000 events/s into SQLite they took 3.61 cores with the usual page cache and 3.56 with the small one.

## Wrong guesses

- **That a small hand-off is cheap.** Starting a DuckDB database for each file cost far more than writing 3,000 rows. With it shared, most of a hand-off is still the fixed cost of writing the file and reading back its ranges and checksums.
- **That a worker runs on its own thread.** The renderer passed its work to a few threads that the whole process shares. That escaped the renderer's share, and one hung log could have held those threads. A profile showed it, and no test had.
- **That polling was what kept SQLite from fitting.** Removing it changed nothing that we could measure. Only the memory was mended.
- **That stores could stay as they were.** Each PostgreSQL source had a connection pool of its own, which a few hundred tables would have taken past the server's limit. Tables on one database now share one.

## Faults

`PoolFaultsLongIT` runs three pools on nine tables whose rows pass through all three stores. Eight times it freezes a pool while that holds a move claim, and then kills it, or wakes it after the others have taken over. It also kills the
leader once. A reader checks every value of every row of one cut after another. At `fb314f3` it checked 1,569 cuts, and with claims of 2 s every table was moving again within 4.2 s. When we made movers drop one row in 2,000, it failed.
