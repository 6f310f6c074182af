# Living beside an Iceberg table's owner

Date: 2027-01-05. Area: queries. Status: decided.

> **Question.** How can a table include somebody else's Iceberg table, whose owner goes on maintaining it?
>
> **Choice.** The attached table is a source that fedcat only reads, named by its manifest list. fedcat's own rows go to another source.
>
> **Deciding fact.** `remove_orphan_files`, with its defaults, deleted all 1,000 rows that fedcat had moved in an independent review.
>
> **Status.** Built, and tested with Iceberg's own procedures on Spark 4.1.

## The problem

An attached table was an ordinary file store that began with the owner's snapshot. Movers wrote under its location, and a fold made
one snapshot of the owner's manifests and ours. The review found four faults in that. The owner's removal of orphans deleted our
files. Columns that matched no field read as null. The owner's deletion of old metadata files broke the attachment. And once the
snapshot had expired, our own rows could not be read either, and nothing could be detached.

## Where our files go

These were weighed by reasoning.

| Design | Verdict |
|---|---|
| A hidden directory, `_fedcat/` | Spark spares it. Other tools need not. |
| One source with two locations | It saves our files, but a fold still mixes both kinds in one snapshot. Replacing or detaching the history would need a rewrite under a claim. |
| Two sources, of which the attached one takes no rows | Chosen. The catalog refuses the hand-off, replacing and detaching are one commit each, and the code that folded onto a foreign snapshot is gone. |

The price is that no single Iceberg snapshot has both the history and the moved rows.

A user can still put the second source inside an Iceberg table. The catalog opens no store, so the commands and the mover look
upwards from the location for Iceberg's metadata, and compare it with the attached tables' `write.data.path`.

## What the catalog points to

| Design | Verdict |
|---|---|
| The owner's metadata file | With `delete-after-commit` it goes after a few commits, while the snapshot lives on. |
| A copy of that file in our own location | Attaching would need a file store, a claim and the right to write. |
| The newest metadata file in its directory | Each query would list a directory that may hold many thousands of files. Kept only for commits through the API that name a metadata file. |
| The snapshot's manifest list | Chosen. It lives exactly as long as the snapshot. Each manifest's header has the schema that its ranges need. |

The pointer also has the table's UUID, its count of rows, and a checksum of the list and its manifests. Iceberg's default codec has
no checksum, and a changed range would make a query skip a file. Checking reads each manifest once more; that was not timed.

## Moving to a later snapshot

The old files are usually gone by then, so the rows cannot be compared. Iceberg's history can show that they are the same: every
commit in between was a `replace`. A snapshot keeps its parent's id after the parent has expired, so this works after one rewrite
and one expiry. When more of the history has gone, equal counts prove nothing, and the command says that the rows *may* differ.

Working this through showed a trap. A column that the Iceberg table lacked used to get the next free field id. The owner's next new
field takes the same id, and a later snapshot would have shown its values in our column. Such columns now get ids above a billion.

## A wrong guess

We expected to run `remove_orphan_files` on the Spark 4.3 that the tests already install. Iceberg 1.12's runtime for Spark 4.1 failed
on it, both as a catalog (`IncompatibleClassChangeError`) and as an action (`NoSuchMethodError`). So `harness/iceberg-spark` resolves a
second Spark, under `-Plong` only.
