# Every edit leaves evidence in its file store

Date: 2027-01-09. Area: workers. Status: in use.

## The problem

A catalog that has gone back takes the files that it has forgotten for orphans. The guard against that was one sum of rows and edits, which only
collectors wrote, and which only some writers checked. That was enough while every row had a second copy until a collector came. Loads, statements and bad
records have none. An independent test of the operator's tools lost a confirmed load that way, and wore the guard down with a keyed table's publishes.

## Options

All but the last were rejected from the code, and not built.

- **Each editor writes the collector's note under its own token.** Notes rank by token, so that a salvage can lower the sum. A collector with a later token
  and an earlier cut then outranks the editor's note, and deletes it.
- **Each editor reads the catalog's last token and a new cut first, as a collector does.** That is right, but takes two more calls after the commit, to a catalog
  that may be the very thing that is failing. The first reads the table's whole retained history.
- **A chain of all edits in the store.** It would be a second log, with a collector of its own.
- **A second kind of note, with the table's `Edits`.** Chosen. The counts of edits and of bad records never fall, not even in a salvage, so notes need no rank but their counts.
  The editor works the value out itself, by the function that the catalog uses. Its list of dead files also tells an export which deaths were saved.

## The choice

`EditTurn` claims, checks the store, stages, commits and notes. Nothing else can make a `StagedEdit`, except a salvage. Movers, screening publishers and the
eraser of bad records make the same check, so no count can catch up. Screening publishers write no note, since the log keeps their records until a collector has written one.
A relocation leaves a notice at the old location after its commit.

An edit costs one more synced file and a few listings. Earlier releases ignore the new directory, so it needs no format level.
If the note cannot be written, the edit is still reported as saved, with a warning, and the next edit or collector writes it.
