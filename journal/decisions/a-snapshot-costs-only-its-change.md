# A snapshot costs only its change

> **Question.** How can `loadTable` answer 1,000 times a second at a p99 of 50 ms, and never be stale, while the table changes about ten times a second?
>
> **Choice.** For a busy table the front searches the stores in the background. A caller waits only for the rows that are new, and for one round of uploads.

## The problem

The front did everything for each version while callers waited: it rendered the log's tail, copied each file that a hand-off had cut through, read new manifests and their files' footers,
scrubbed, wrote data, and then wrote metadata. On Tidewater's table that took longer than 60 s, even at two requests a second.

## The floor

A snapshot's id is the version of its commit, and the reply names a metadata file that has that id. Nobody knows the version before the commit, and a cut can show it a moment later.
So **each change makes the requests of the next moment wait for one PUT,** whatever was written ahead. With a PUT of 70 ms, the requests of 20 ms after each change take over 50 ms.
That is 1% of all requests at half a change a second, and Tidewater's table has ten. With S3's delays the p99 cannot be under about 70 ms, unless one of these is given up:

| Way around | Why not |
|---|---|
| Reply before the metadata file exists | Spark's executors and PyIceberg's `StaticTable` open it, and a killed front would never write it |
| Name no metadata file | Iceberg's Java client compares that name to tell whether a refresh has brought anything, so it would stay stale |
| Name a file that was written ahead, under another snapshot id | The reply would differ from what its path holds |
| Use an id that is known ahead | The documents promise the version, and callers use it in `TABLE-at-VERSION` |

These were reasoned, and not built. My first plan had writers announce each commit some 100 ms ahead, so that fronts could write its manifest list in time. The metadata file makes that worthless:
one PUT is needed anyway, and the list goes in parallel with it. Format 1's inline list of manifests fails for the same reason, and PyIceberg does not read it.

## The design

- **A base** is the file stores' manifests at some version, and whole cached files for the rest. Finding one is the old export. For a busy table it runs in the background, once a second.
- **An extension** adds the publisher's segments, renders the row store's new rows, and copies the files that have corrected rows. It ignores hand-offs and folds, which change no row.
- **Data, manifest, list and metadata are uploaded at once,** and up to eight snapshots' uploads overlap. All requests for a version share one encoded reply.
- A quiet table keeps the old order, since its first load after a deletion of the cache must work.

Ignoring a hand-off is wrong if it went to a row store, whose new rows would then show twice, or if a salvage gave its rows up. A cut does not say where rows went. So the front compares the rows that
the file stores gained with those that left its cached files, and searches anew on any difference. A salvage's fold looks like any other, so its token now stays in the names of all later metadata files.

**A wrong guess:** I first let a lagging snapshot's pin begin a few seconds early. Torture reads snapshots at the very end of their pins, and the promise is right: a fold's old files would have gone too soon.
The front now takes a named pin every tenth of the retention, for all its tables, and waits for a fold that no pin covers.

## Deletion vectors

A snapshot with dead rows has format 3. Its manifest of deletes has the fixed sequence number 2^52, since engines ignore a delete that is numbered below its file, and PyIceberg remembers a list's entries by their paths.
Only masks that have changed are written again. A delete extends a snapshot like any other change, while an edit that adds rows makes callers wait for a search, because a cut does not tell its manifest from a hand-off's.
