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

Beside a pool and a node of 9929a886, with either pool frozen or killed, twelve tables' rows all reached their files within 6 s. A pool with 96 MB took 8,192 of 12,000 tables, and said why.

## The first run of a whole company collapsed

`company.json` with a shorter measurement, once, on 32 quiet cores. All 110,000 tables were taken, and no answer of 4,222 was wrong. But 3,025 of the 10,000 live tables were not fresh after 75 s, on 9.5 cores of pools.
The load itself was late, so the run is void. One pool with 1,665 live tables did the same on crowded cores, and 430 of its threads waited for Kafka's admin client. There were four causes:

| Cause | Change |
|---|---|
| What the watcher had found was dropped after 1 s. The publisher then checked the log itself, in five round trips, which kept the next one waiting | The finding is renewed |
| Prompt publishes, of 5 ms, waited in one line with first ones and keyed ones, for 48 places | First and late rounds have places of their own, and each kind has 96 |
| A question waited only 20 ms for the one before. Once Kafka took longer, the gathering fell apart into a request for each thread | It waits up to 250 ms for the first answer to that |
| Movers' searches by time each went alone, on the same connection | They have their own |

They were made together, so what each gains by itself is unknown. **They were not enough.** A second run, also void, had 3,610 tables not fresh after 75 s, on 13.2 cores and up to 553 threads, and no wrong answer among 2,141.
Only 7 tables were stale, where 4,380 had been. But 6,510 were unattended and 5,440 unmonitored, so pools had not claimed or not kept them. That was not profiled.
A guess: the live tables were created first and so are claimed last, and claims slow down once they share the client and the pool's thread with thousands of publishes.

## Wrong guesses

- **That 48 publishes at once were plenty,** since each takes 5 ms. A keyed one takes 400 ms on S3, and 25 busy keyed tables keep most of those places.
- **That a probe for each table was cheap.** A pool that started 2 s late took 1,024 of its 3,400 tables in a minute. After 32 probes of one set of servers it now trusts the rest.
- **That activity could be balanced at once.** Tables pass from live to busy and back, and among 250 one or two changed pools every few seconds. An imbalance must now last a minute.
