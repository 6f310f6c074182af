# A SQL server for other people's queries

Date: 2027-01-05. Area: queries. Status: decided.

> **Question.** How do JDBC and ADBC clients query a cut, without a query reaching more than its caller may read?
> **Choice.** A stateless Arrow Flight SQL server that lends no credential. A list of allowed syntax and DuckDB's own file permissions confine each query, and a list of locations confines each table.
> **Deciding number.** Each of 31 queries that reach files or settings on the plain engine is refused in the sandbox. Two further attacks passed both of its layers, and needed the list of locations.
> **Status.** Built. The limits do not stop a determined caller from [disturbing others](#what-remains).

## The problem

A review by a first user found no way in for JDBC or pandas, and 2 s of start-up in every `fedcat sql`. A server solves both, but it holds the
stores' passwords and runs text that strangers wrote. In an early trial, `read_text` read any of its files.

## The protocol

An earlier trial built both candidates over the engine. With PostgreSQL's protocol, queries worked, but none of six ways to list tables did, since they
need an imitation of `pg_catalog`. Flight SQL has calls for listing, and a kept library.

That library needs Protobuf 4, and the nodes' Raft library was generated for Protobuf 3. All commands share one class path. We did not try to move the
nodes to a new Protobuf for the sake of a query endpoint, nor to give one command a class path of its own, which every launcher would have had to know. The module's
jar holds Flight and a renamed Protobuf. The lists of jars before and after show the same Netty, Vert.x and Protobuf. Arrow's Netty allocator
puts classes into Netty's own package, so we use its other one.

## No state between calls

A JDBC query is four calls: prepare, get the ticket, fetch, close. The usual server keeps the statement between them. It then needs expiry, quotas and
sticky load balancing, and a cut that was taken early stays pinned for a client that may never fetch.

Here the handle and the ticket hold the SQL itself. Preparing only describes the query, against empty views and without opening a store. The fetch takes
the cut, checks the SQL again, and fails if the columns are no longer those promised. So a forged ticket gains nothing, and `fedcat sql` forges its
own to save a round trip. The price is that a JDBC query is parsed twice.

Parameters are written into the text, at the places that DuckDB's parser reports, because files are skipped only for constants.

## Confining a query

| Option | Verdict |
|---|---|
| Only DuckDB's `enable_external_access` and `allowed_paths` | Not enough. The paths are known only after a trial plan, which already opens files. A query could also read its own table's files raw, dropped columns and all. |
| Only a check of the syntax tree | One oversight would expose everything. |
| Both | Chosen. |
| A process for each query, confined by the operating system | The only answer to a fault in DuckDB itself. Not built: scans call back into Java, so each process would need a JVM and the passwords. |

Our guesses about the syntax were wrong three times, which is why the check lists what is allowed.

- We took a SELECT to be read-only. `WITH x AS (COPY ... TO 'file') FROM x` parses as one, and wrote the file.
- We took files to be reached only in a FROM clause. The scalar `json_serialize_plan` plans a string, and so shows a CSV file's first line.
- An unqualified name is a file or an internal view unless a WITH clause defines it **at that place**. So the check follows scopes.

## Confining a table

The catalog's grants go by a table's name, and the server reads with its own access. So a principal with `alter` on any namespace could define a table on
another team's log. The test for this reads the other table's row through a plain engine. A second way is an attached table at a harmless location,
whose manifest lists another team's file.

The server cannot find such aliases by itself, since it sees only the caller's tables. So the operator lists the locations of each namespace, and the
server will not listen beyond loopback without that list. Sources are checked when the cut is taken, and paths from manifests as they are listed or opened.

## A sum that killed the server

Among some 60 further hostile queries, `SELECT 1+1+...` with 900 terms ended the process with a segmentation fault. DuckDB allows a depth of 1,000, and recurses
on the calling thread, to which Java gives 1 MiB of stack. The threads that call it now have 256 MiB. Eight kinds of nesting, 200,000 deep, then failed cleanly. One
of them first exhausted a heap of 512 MB with 2.4 MB of text, so a query's length is limited. DuckDB's internal errors came with native addresses, which are now cut off.

## Start-up

We expected a server to remove most of the 2 s of `fedcat sql`. It removed a tenth, because the client loads gRPC and Arrow in the place of DuckDB. So the launcher now records
those classes when it builds. These are five alternating runs of a query of three rows, at e253446, on a machine with a load of about 40. Only the proportions mean much.

| `fedcat sql` | Seconds |
|---|---|
| In its own process | 2.5 to 2.9 |
| Through the server | 2.2 to 2.5 |
| Through the server, with recorded classes | 1.3 to 1.5 |

A release and the image have no such record. For a JDBC client that stays connected, a profile showed most of the time in starting DuckDB: describing the query used up the one
database that is started ahead of time. With two of them, the medians of 50 queries fell from 99 and 89 ms to 68 and 82 ms.

## What remains

- DuckDB cannot be interrupted while it plans or within one call of a function, and does not count the memory of single values. A caller can hold its half of the
  slots, or exhaust the process's memory.
- Scalar functions are refused by name, so a new DuckDB needs a look at its new ones. The file permissions still hold if that is forgotten.
- Rows pass through Java objects on their way to Arrow. The driver's faster interface [takes an error for the end of the rows](sql-on-duckdb.md#errors-in-a-stream). Its export
  to Arrow was not tried.
