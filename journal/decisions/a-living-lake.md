# An attached table follows its owner

Date: 2027-01-08. Area: stores. Status: in use.

## The problem

A first user attached a PyIceberg table. Each of its owner's appends needed a command with the new metadata path, and meanwhile 1,000 rows were missing from a `healthy` table.
A table with position deletes was refused, and no column could read a nested field.

## Following

| Option | Verdict |
|---|---|
| Each query asks the owner's catalog | A cut would no longer name its rows, and two tasks of one query could see two snapshots |
| A new change that moves only the snapshot | It would keep the schema id, but needs a rule, an encoding, a delta and retention of its own |
| **A worker commits the existing `AttachSource` with `replace`** | Chosen. Its compare-and-swap on the schema id is all the fencing that it needs |

The price is a new schema id for each of the owner's commits, so a statement or an alter in flight runs again or is refused. Worse, and noticed late: the front keeps its copies of attached files by schema id, so it makes them all again.
Keeping them by their digests needs a collector that knows which are in use, and is not built. The address rides in the snapshot's pointer, as `&follow=`, so backups and replicas needed no change.
The follower reads only the footers of new files, unless the schema or the name mapping has changed, or the attached snapshot has expired.

Iceberg's `RESTCatalog` would bring an HTTP library into both plugins, and lets the server's configuration choose the `FileIO` class. Two GETs and the grant of a token are written by hand instead.
They have met only a stand-in, and no real catalog.

## Delete files

Passing the owner's delete files on to stock engines would need its partition specs and sequence numbers in the front's snapshot, and [that has damaged an owner's table](../bugs/queries/the-front-damaged-an-owners-table.md). PyIceberg also refuses equality deletes.
So all three kinds become the masks that every reader already applies. A process keeps each data file's last mask, and adds only the delete files that are new.
Every process works the masks out for itself. Storing them once would spare Spark's executors the reading of key columns, and is not built.

## Nested fields

The owner's inner ids are not ours, so DuckDB reads such a field by name, and the front lists converted copies. A rename would then read as null, and a reused name would show a dropped field's values.
The attachment compares each file's inner ids with the schema, and refuses both. Giving a mended footer our ids would lift that limit and spare the conversion.

## Wrong guesses

- That the plugins could read a delete file. They had no DuckDB, and now have.
- That a mask's key was the path in the manifest. fedcat drops `file:`, and a deletion vector must spell the path as the manifest does.

Nothing here was timed.
