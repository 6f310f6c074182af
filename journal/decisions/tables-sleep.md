# Tables sleep

Date: 2027-01-10. Area: workers. Status: in use.

> **Question.** A pool ran every worker of every table on a timer, so an idle table cost 5 threads, 49 Kafka requests a second and 28 dollars a month. How does it pay only for what happens?
> **Choice.** A worker says what ends its sleep. The pool follows the catalog's changes and the logs' ends, and its own thread attends only to tables in which something happens.
> **Deciding number.** Three pools held 110,000 idle tables on 0.09 cores, 40 threads and 136 MB each. One pool used to stop at 1,150.

## What ends a sleep

| Option | Why, or why not |
|---|---|
| Workers tell each other, as in "I have published" | Ingests, statements and other pools change a table from outside. An event that is lost is lost for good |
| A callback that each worker registers | Tried for ten minutes. The pool has one watch for each log anyway, and a name is enough |
| **Conditions on states:** a time, a test of the cut, the horizon, a log's growth | One that is missed still holds at the next look. The full listing compares each table's `changed_at`, so it backs `changed_after` up |
| A cut of every sleeper each second, 128 in a request | It needs no new parameter, but pays for what exists. Estimated, not built |

A pool that has just taken a table asks each worker's plan for a first sleep, from the cut alone. Otherwise a takeover would open every store.

A sleeper keeps its plans, since movers and collectors remember their pace there. That costs about 2.6 kB for a table with three jobs, and not the 1 kB of a bare record. The directory of all tables costs 0.3 kB for each, in every pool.

## Taking many tables

Pools that all claim the same free tables in the same order would each send a write for every table. Reading a page again just before claiming it avoids that, but gives one pool a run of neighbours, and busy tables have neighbouring names.
So rendezvous hashing divides them among the pools that are known, and a table that is still free 2 s later goes to any. A refusal names the holder, which is how pools that start together meet.

A dead pool's claims expire over 1.7 s. Claiming all its tables at the first expiry would be refused for most, and forcing them would skip the probe. So the others wait until a sample of 16 has all gone.

## Health

Repeating 110,000 reports every 8 s would be 14,000 entries a second for each node. A node now lets a report stand for 6 minutes while its pool reports on any table, and a pool repeats itself within 2. This needs no new field.
An inspector runs after a change, and at most 25 do in a second. That would notice a stalled publisher of 2,500 live tables only after minutes, so the pool measures that lag from the watch.

## Measured

One run: 110,000 tables with a file store each, three nodes and three pools, all on 8 cores of a host whose load was 70.

| | |
|---|--:|
| The first table was taken, after the pool's start | 1.5 s |
| All were, in shares of 36,117, 36,037 and 37,846 | 16 s |
| A pool at rest; a node | 0.09; 0.24 cores |
| From a kill until the first of its tables was taken; the last | 5.4; 7.1 s |
| `table health` | 3.7 s |

A node's share at rest was not profiled. It renews 66,000 claims a second, and lists all tables for each pool every 33 s.
