# A snapshot costs only its change

Date: 2027-01-08. Area: queries. Status: decided.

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

## Measured

The runs are of `bench-queries tidewater` on a VM of 32 cores with MinIO, for 25 s after 40 s of warm-up, each **once**. A temporary patch timed the steps of each snapshot. No answer was stale or wrong.

| At 100,000 events a second, with the row store's full load and no SQL | Median, ms | p90, ms |
|---|--:|--:|
| `loadTable`, whose p95 was 24 and p99 37 | 2 | |
| Finding a publish's segments | 8 | 11 |
| Rendering 5,000 inserted rows | 21 | 26 |
| Copying the files of 100 corrected rows | 22 | 27 |
| Encoding manifest, list and metadata | 2 | 3 |
| The round of uploads | 7 to 9 | 10 to 13 |
| A search, in the background | 63 | 101 |

So the row store decides the p99. Its 16 reads and 16 questions about corrections share 16 connections. One statement for all lanes is the next thing to try.

At 400,000 events a second the same build collapsed in three runs, with a p99 of 3 s in the only one that finished. The publisher was publishing its backlog without segments, so every reader decoded it.

| The file store has | First search | A version, processor time | A search after a fold |
|---|--:|--:|--:|
| 1,000 files | 124 ms | 1.1 to 2.2 ms | 10 to 12 ms |
| 200,000 files, in 100 manifests | 259 ms | 1.3 to 1.5 ms | 6 to 11 ms |

Those are of the local disk, with empty data files and so without the check of footers.

### At 400,000 events a second

These came after the publisher had learnt to catch up in bounded rounds. SQL ran too. Each is a single run, and no answer was stale or wrong. **The p99 of 50 ms is missed.**

| Design and run | Median, ms | p95, ms | p99, ms | The front, processor seconds a million events |
|---|--:|--:|--:|--:|
| A search for each version, as for a quiet table, 15 s | 5.7 | 98 | 131 | 3.0 |
| Extensions, 25 s | 3.2 | 38 | **60** | 2.9 |
| Extensions, in the SQL server's three runs of a slightly earlier build | 4 to 7 | | 87, 138 and 3,566 | 2.7 to 3.3 |
| The same with S3's delays | 29 | | 181 | 2.8 |

The first row is the rival, forced by passing the exporter no held version. It has the segments and the overlapping uploads too, so extensions by themselves halve the tail and save no processor time.
The run with 3,566 ms had one stall of 6 s that hit SQL alike, and whose cause is unknown. The pool took another 5.5 to 7.8 s, so the two together miss their 8.

In the run with 60 ms, a publish took 8 ms to find, inserts 25 ms to render and corrections 32 ms, at the median. Encoding took 3 ms and the uploads 10. Each version is therefore within 20 to 45 ms,
and the front's young collections, which paused it for 9 to 66 ms, take the rest. Nobody has looked at what survives them.

A front that was killed refused connections for about 2.5 s, and its first search took 3.4 s. One that was frozen for 20 s needed a search of 0.4 s. The last request over 50 ms came 28 and 37 s after those faults began,
but the steady state has such requests too, so that figure cannot be met before the p99 is.

Not measured: 15 minutes at this rate, several fronts, and the front's share of S3's requests. By count, it sends three PUTs for each version and up to 64 checks a second, each a HEAD and one or more GETs.
