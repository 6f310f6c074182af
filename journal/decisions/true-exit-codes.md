# Done and healthy are true

Date: 2027-01-10. Area: workers. Status: in use.

**The problem.** A review of 9929a886 found four places where success hid something. `publisher --once` exited with 0 after 248,663 of 500,000 records.
A table was `healthy` for 90 s while an open transaction hid 1,000 committed rows, and also while its collector refused to trim.
`changes` moved its cursor whatever became of its rows, and passed over deletes. `purge` exited with 0 while a topic had the erased rows.

## `--once`

| Option | Outcome |
|---|---|
| Let `Publisher.round` ask for another round while it is behind | It mends the one script. Reading the other workers showed the wider kind: a publisher, a mover and a folder all ended with 0 when another process held the claim, as after a crash |
| Note a goal at the start, and go on until it is reached, by anybody | Chosen. `Worker.finish` does that for each worker that has a `Goal`. It also ends a publisher that a steady producer outruns |
| Take the high watermarks as the publisher's goal | Rejected. A stream job always has a transaction open, so `--once` would wait for its checkpoint, or fail after a minute. It says that one is open |

## The health

A worker's `concerns()` go into its pool's report, each with a status. Nodes refuse unknown keys in a report, so pools send them from level 18 on.

- **No new status.** Clients of 9929a886 would fail to read one. A withheld trim is `paused`, which already meant that the stores grow.
- **An open transaction is not counted in the publish lag.** That has an alert which pages after a minute, and a sound job with checkpoints of minutes would trip it. It makes the table `stale` after 10 s, with an alert after ten minutes.
- **It costs an idle table nothing.** The inspector asks for the high watermarks in place of the stable offsets, and for both only if something is unpublished.

## `changes` and `purge`

`changes` demands `--next` or `--advance`. Demanding that only for a pipe was rejected: a job that fails after `--parquet` overwrites that file with an empty one at its next run.
To notice deletes, comparing the dead rows of two versions needs the earlier one to be retained. The cursor counts the dead origins below its ends instead, since the dead only grow.
A cursor of 9929a886 has no count, so its first run is refused if the table has any dead row.

`purge` exits with 8 only for the table's own sources: a log, a detached source, and remembered deletes. Backups and a database's free pages are out of reach in every run, so a code for them would say nothing.
