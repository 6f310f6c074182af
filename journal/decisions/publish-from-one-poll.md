# Share the clients, and publish from one poll

Date: 2027-01-10. Area: stores. Status: decided.

> **Question.** How can one process publish thousands of Kafka topics, when each table has its own clients and polls ten times a second?
> **Choice.** Clients are shared by address and settings. One watcher for each cluster lists all ends and fetches all new records in a few requests a tick. The usual publisher then runs on those records, and asks Kafka nothing.
> **Deciding number.** A pool of 1,000 tables has 219 threads and 316 descriptors. At 500 tables it had 1,762 and 13,468, and at about 1,150 it ran out.
> **Status.** In use. Busy keyed tables miss the target of one second; see the end.

## The problem

At 9929a886 each log had an admin client, a producer, consumers and connections of its own, and each file store an S3 client. An idle table cost 49 Kafka requests a second, and a publish seven.
A prototype had shown that asking for one partition's end costs a broker 59 µs alone, and 2.9 µs among 3,940.

All figures below are single runs of `bench-queries company` with one pool and one broker, on eight cores of a host with a load of 50 to 130. Trust the counts; the waits are upper bounds.

## Sharing

| Option | Result |
|---|---|
| Close a store that is unused for minutes | Rejected. A hand-off, a long scan or a producer holds its store without asking for it again, and would fail |
| Keep clients until `Stores` closes | Rejected. Credentials that change would leave a client each |
| **Let go of the store, and end its lease once it is unreachable** | Chosen. A holder keeps it, and others get the same one meanwhile. The lease ends an hour later, since a stream can outlive its store |

A shared client shares faults, so what remembers a fault stays with each log: its outage, and the cluster's id. Nobody flushes the shared producer. It and the admin client are replaced after a refused login, so that renewed key stores are read.
Without a flush it must still linger: at `linger.ms=0` an append fell into many small batches.
Raw connections are pooled by broker. A set for each thread would have kept a socket to every broker.

**Wrong guess: one admin client is enough.** It has one request in flight to each broker. With 48 publishers joining and checking, nearly every worker's stack ended in it.
`Gathered` sends the questions of all threads as one request, with an answer for each key. The first start of 570 live tables went from 43.9 s to 24.4 s, in two runs under different loads.
More admin clients would have multiplied the sockets, and raw requests would have repeated the client's failover.

## Publishing

| Option | Result |
|---|---|
| The watcher commits by itself, as the prototype did | Rejected. Half of all tables set bad records aside, and those and keyed ones would have kept the seven requests. It would also be a second publisher to keep right |
| The watcher only wakes | Two to seven requests for each publish remain |
| **The watcher wakes, and hands over what it fetched** | Chosen. No request for a publish of any kind, and one way to commit |

- **A look is of a whole topic.** Waking for each broker's answer would triple the commits of a topic on three brokers, and let one lane of a keyed table overtake another.
- **The marked batch proves the past.** If it has the marked epoch and checksum, all before it is unchanged. So a leader's election costs an idle lane one entry in a fetch, and wakes nobody.
- **Topics that grew get a `Metadata` entry after the fetch.** A publisher used to count partitions before each publish, since a new one may have older records of a key.
- **The pace follows the number of busy topics,** from 100 to 300 ms, since each look at one is a commit. A log counts as busy by its rate, and not by the size of one round. By size, any stall would have given hundreds of tables segments to write, and so prolonged itself (found by reading, after the full workload had collapsed).
- **Wrong guess: drop a finding that nobody takes within a second.** A pool that was behind then checked each log by itself, which put it further behind. Such a finding is now fetched again.
- **Wrong guess: a small round costs its commit.** A quarter of the publishers' samples were in Avro's `new GenericData()`, which searches the class path, once for each decoder. It is now made once.

With 205 busy tables, 3,100 events a second and 95 others, the watcher took 0.03 cores, and all workers 0.36. Its profile had no check of a log by a publisher.
From an acknowledgement to SQL's answer took 240 to 360 ms in the median, and under 700 ms at worst, for every kind but the keyed.

## Keyed tables

An edit made 19 requests to S3 in a row, 730 ms with its delays. `Early` begins the independent ones together and takes their answers in the old order, so every check and every message stays.
By count, about 8 round trips remain before the commit and 5 after it. A keyed table's median went from 1.6 s to 1.0 s, in different runs, and its worst was 2 s on the crowded host.

Not tried: noting the edit in the background, which the next edit would have to wait for; and keeping a few dead origins in the catalog, which needs a format level.
Only the second would also lower the price, which is about $130 a month for a busy keyed table.
