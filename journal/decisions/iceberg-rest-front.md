# Showing a cut to any Iceberg engine

Date: 2027-01-05. Area: queries. Status: decided.

> **Question.** How can an engine with nothing of ours on its class path read a fresh cut, including the rows in the log and the row store?
>
> **Choice.** A separate, stateless process answers Iceberg's `loadTable` with one snapshot. It lists the stored manifests unchanged, and one new manifest of cached Parquet files. The table's collector deletes what it writes.
>
> **Deciding fact.** A snapshot costs three small files, however many files the table has, and four stock engines read it without a wrong answer.
>
> **Status.** Built, and tested for correctness. [Its latency under load](a-front-that-keeps-up.md) led to another way of writing its files.

## The problem

Only two exact engine versions could ask for a cut, through our plugins. A trial of about 200 lines had shown that Spark, Trino and Flink accept a
snapshot that is made up for each request. It also showed three traps:

- Given half a file's true size, Flink **silently lost a quarter of the table**.
- Spark's default cache gave one count for fifty queries over 47 seconds.
- It left 1,450 objects behind in six minutes, and a changed table took 426 ms to load, mostly to render rows.

The trial's numbers are from one run on a busy machine. The alternatives below were reasoned about, and not built.

## Who deletes a snapshot's files

| Option | Why not, or why |
|---|---|
| The front deletes them when their pin ends | A killed front leaves them for ever. A named pin can also keep a version for longer than the front knows |
| The front takes a claim, and the files carry its token | Readers would need the `write` grant, and each front a renewed claim for each table |
| **Put them among the cache's files** | The cache has the same problem and has solved it: a file is given out only for a short lease, and goes when the horizon has passed the version at which that lease ended |

So the front has no collector, no claim and no state. The price is that an unchanged table's snapshot may be reused for only 10 seconds, and is
then written again.

## Sharing work without going stale

Each request takes a cut with its caller's own credential. That one call checks the grant, proves a majority and is the pin, so the front
decides nothing about access and keeps no lease. The client already batches cuts that overlap.

Writing a snapshot for each cut's version would not keep up with a table that changes faster than a snapshot can be written. So one export
runs for a table at a time, and all the requests that it cannot answer share the next, which is made from the newest of their cuts. A request can
thus get a *later* version than its own cut. That version was committed while the request was open, so the answer is linearizable, and the
request's own cut holds the horizon below it. A request waits for at most two exports, at any rate of requests. `ExportQueueTest` has the cases.

## Listing manifests, not rewriting them

The trial appended through Iceberg's API. That API reads the previous manifest list for each commit, and builds on one table, where a cut may
have several. The front writes the manifest list itself, with Iceberg's schema for it, since Iceberg's own writer is not public. It reads each stored
manifest once, because Avro takes a truncated file for a short one, and an engine would not compare the count of rows.

Sizes are those that the writer measured. `IcebergRestIT` compares every planned file's size with the disk's.

## Attached tables

A snapshot has one field id for a column, and an attached table has its owner's ids.

| Option | Why not, or why |
|---|---|
| A name mapping | Iceberg uses it only for files that have no ids |
| Copy the attached files | That is the cost which attaching avoids |
| Refuse unless all ids are equal | Adding a column would then make the table unreadable, since the new column has another id in each source |
| **Refuse unless the ids are equal, or no file has either** | A column that is null under both ids reads the same |

The manifests' schemas cannot settle "no file has either". A file keeps a column that its owner has dropped, and an engine would show those values
under a new column that happens to have the id. So the front reads the footers, once for each manifest, and only when some id differs.

## Smaller choices

- **Versions are names,** such as `events-at-42`. `VERSION AS OF` needs every snapshot in the metadata, and each would have to be rendered in advance.
- **The table's location is an empty directory.** An engine's removal of orphans needs no commit. At the store's real location it would delete
  the files of every other version.
- **The snapshot is an overwrite with no parent,** so that no streaming reader takes all its rows for new ones.

## What the tests showed

`StockEnginesLongIT` passed on its first run, with Spark 4.1.1, Spark 3.5.10, Flink 2.1.1 and Trino 483 reading S3Proxy at once. Rows moved and were
corrected, two columns exchanged names, three were widened, one was dropped and added again, and the leader and the front were killed.

Five bugs were planted by hand, and `IcebergRestIT` failed on each: a stale reply, half a file's size, the front's own credential in place of the
caller's, a later version for a name that fixes one, and no look at an attached table's footers.

`fedcat torture` runs a front in each worker process, so its faults kill and freeze the fronts too. Three runs of 60 to 70 seconds, one of them secured
and one on Kafka and PostgreSQL, judged 91 scans through the fronts and found no violation.

An independent review then [put both under faults](../runs/cache-and-front-under-faults.md), and found a wrong answer in Spark.

One guess was wrong. A test expected a filter on an attached table's partition column to skip a file. It does not when the files have no
bounds, because the front lists every manifest as unpartitioned. The answer is right, and the guide names the cost.
