# Two tables at one location

Date: 2027-01-04. Area: workers. Status: decided.

## The problem

The catalog never opens a location, so it cannot tell that two tables name the same one. A collector sees only its own
table's retention. To it, the other table's files are orphans, and the other's log records are behind the horizon.
A table that is dropped and created again is the same case, while cuts of the old one are still pinned.

## Options

These were weighed by reasoning alone.

| Design | Verdict |
|---|---|
| The catalog refuses a location that is in use | It would compare text, and a trailing slash or a link gets past that. |
| A marker in the store names its one owner | A second table cannot read the same log, which is a reasonable wish. The marker also needs an atomic create, which not every object store has. |
| Each table has its own part of the store | Chosen for rows and files. |
| Each table has a hold on the store | Chosen for the log, whose records really are shared. |

Row stores and file stores put a table's data under its id, which is never reused. So a collector cannot even see another
table's data, or the files of an attached table's owner, whatever their names look like.

A log is trimmed to the lowest hold of any table. A table gets its hold before it can publish anything.

A retention can be old by the time that it is used. For files that is harmless, since later tokens have not ended in it. A
row store could drop a column that was added since, or apply a dropped table's bounds to its successor. So a lane ignores a
retention from before the schema that it was last written under.

## A wrong guess: holds by name

A hold first went by the table's name, so that a table that was created again took it over. `StoppedCollectorIT` froze a
collector with a retention in hand, dropped the table, and created it again on the same log from position 0. The collector woke,
moved the one hold up to the old table's start, and trimmed. A pinned cut of the new table then failed to scan.

Holds then went by name and id. That left a window for any table that joins a log: a collector that had already read the holds
did not see the new one, and trimmed records that the new table went on to publish.

## A second wrong guess: that only a lock could close it

We wrote that down, and that a frozen collector would keep the lock. But the newcomer need not win. It only has to know that it lost.

| Design | Verdict |
|---|---|
| The catalog remembers how far each location was let go, and refuses a lower `start` | It compares text again, and needs an index by location that never shrinks. |
| The collector reads the holds once more, just before it trims | The window is shorter. A process can be frozen in it all the same. |
| Each side writes before it reads, as in Dekker's algorithm | Chosen. |

A table posts its hold, then reads the floor. A collector posts the floor that it means to trim to, then reads the holds again. One
of them must see the other. Either the records are spared, or the publisher stops before it has shown any. `HoldsTest` lets a table
join before each step of a collector; without the second reading it fails. The same check stops a table that is attached, with
no race at all, below what was trimmed long ago. That used to publish, and then fail every scan.

Working this through showed another hole. A log that was detached and attached again at a lower `start` kept its table's old, higher
hold. So a hold now goes by name and *version*: a retention moves only the holds that were taken at or before its own version.
Notes are never overwritten, only added and removed, so the same code needs nothing of a store but a place for a few small values.

The price is that a newcomer can be refused although the collector then spares its records. It has shown no rows by then, so it can be
detached and attached again.

## What it costs

A dropped table's data, and its hold, at first stayed until someone deleted them. The catalog forgot the locations at the very moment
that they could be freed: when the horizon passed the drop.

| Design | Verdict |
|---|---|
| The collector remembers what its retentions named | It forgets when it is restarted, and a worker must keep nothing that its successor needs. |
| Any collector sweeps its locations for unknown table ids | Nobody visits a location that only the dropped table used. |
| The catalog lists departed sources until a collector reports them freed | It needs a new request, and still a cap for when no collector runs. |
| The catalog lists them for a week, and at most 10,000 | Chosen. Freeing twice does no harm, so nobody has to report. |

What is freed is told by table id, token and version. The catalog now also refuses to attach a snapshot that fedcat wrote.

We thought that a source which was attached again could then lose nothing. An independent review showed two ways, each with a test:

- A mover's claim is on the lanes that rows leave, so it outlives the detaching of a file store. If that was attached again, the
  mover handed off files under its old token, and the collector was told to delete them. Now only tokens below every live claim
  depart. The price is that an orphan with a later token may stay.
- A table has one hold on a log, even if it names the log in two ways. Detaching one ended the hold until the collector's next
  round, and another table could trim what this one showed. A log that the table still reads is now left alone.

One case could not be closed in the store. A row store that is detached and attached again starts at revision 0, in the same
place as rows that pinned cuts still read. The catalog therefore refuses to use a row store's name twice in one table.

Two catalogs at one location were at first not guarded against. [A catalog id](catalog-id.md) now keeps them apart.
