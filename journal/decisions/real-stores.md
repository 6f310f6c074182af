# Kafka, PostgreSQL and S3 behind the same three interfaces

Date: 2027-01-04. Area: stores. Status: decided.

The contracts were written for local stores. Each real store lacks something that the local one had. Except where a figure is given, the
options were weighed by reasoning alone.

## Where Kafka keeps holds

A log needs a place for [holds and a floor](shared-locations.md).

| Place | Verdict |
|---|---|
| A consumer group's offsets | Kafka's tools would show them. But they expire after a week without commits, and a collector that wakes late overwrites a newer one. |
| The catalog | It cannot tell that two locations are one topic. |
| A compacted topic of one partition | Chosen. Its order is all that the protocol needs, so the local log and Kafka share the code. It costs a topic, and the right to create it. |

Earlier research had found that a consumer with default settings reads a deleted range as empty. So the settings that answers depend on
cannot be overridden. Compacted topics are refused, because a record that compaction took looks just like an aborted transaction's gap.

We forgot that `fedcat verify` takes every position of a log for a row. Once the guide's test wrote its records in transactions, it failed a sound
table with "gap: 10 rows". Once a range has been trimmed, nothing says which of its offsets held records. So on Kafka such holes are now listed as
`skipped`, and are a fault only if the user says that there should be none.

## One SQL row store or two

PostgreSQL could have had typed columns and one table for all lanes. We gave each lane a schema instead, and set `search_path` in each
transaction, so that the statements which fence writers and keep revisions are the very ones that run on SQLite. What differs is a
dialect of four methods. The price is that dates and decimals are text, in tables that nobody should query directly anyway.

For the same reason we do not read a user's own SQL table in place. It has no revisions, so no cut of it could be pinned.

## Frozen writers

`idle_in_transaction_session_timeout` is the usual answer. By PostgreSQL's protocol, though, a client that stops halfway through a batch is not
idle, and staging is mostly batches. So a waiter ends the sessions that hold its lane while waiting for their client. That is safe because
every transaction may be run again. `PostgresLongIT` freezes writers at random until two have been caught with the lock.

## A store that restarts

`torture` counts a failed scan of a pinned cut as a broken promise. We could have excused scans while a store was down. Instead calls wait
for the server, so no check was changed, and queries gain too.

| Run | Operations | Faults | Scans | Violations |
|---|--:|--:|--:|--:|
| `torture --stores real --seconds 150 --seed 1`, every kind of fault | 271,691 | 45 | 298 | 0 |

## How fast

One mover's thread drained the demo's table (256 partitions, 16 row lanes, six columns), once. The servers ran on the same machine, which had twice as
much work as cores, so these only show that nothing is badly slow. Tidewater's 400,000 events a second have not been run on these stores.

| From, to | Rows | Rows a second |
|---|--:|--:|
| Kafka to files | 3,000,000 | 171,000 |
| Kafka to PostgreSQL | 500,000 | 34,000 |
| PostgreSQL to files | 500,000 | 92,000 |

## Parquet on S3

| Option | Verdict |
|---|---|
| DuckDB's `httpfs` | The driver does not have it built in. It would need a download, its own credentials, and would serve S3 alone. |
| Iceberg's Parquet library | It needs Hadoop: 90 MB against 15 MB, in earlier research. |
| Local copies through the FileIO | Chosen. The checksums already say where each column is, so a copy has only those, and holes elsewhere. |

We had assumed that FileIOs throw Iceberg's exceptions. On S3Proxy the contract showed that `S3FileIO` lets AWS's own through, for a missing
file as for a wrong secret.

## Credentials

Flat settings, such as one `postgresql.password`, would be sent to any host that a table names. So settings go by the start of the location.

Our first `table create` failed when it could not reach the topic. The command's own tests, which name a broker that does not exist, showed
that whoever defines a table need not reach its stores. It now warns, and the publisher refuses.

## Getting the servers

As dependencies, Kafka (43 MB of jars), PostgreSQL (15 MB) and S3Proxy (57 MB) would be downloaded by everyone who builds, and their libraries
would meet ours. Each has a small POM of its own instead, which Maven resolves when the server is first started.
