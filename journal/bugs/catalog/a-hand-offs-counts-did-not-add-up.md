# A hand-off's counts did not add up

Date: 2027-01-08. Area: catalog. Status: fixed.

A mover handed off 100 positions with a file of 60 rows, and said so: the commit carried both numbers. The catalog saved it, and queries lacked 40 rows (A35).
The earlier answer was that the catalog cannot see into a file. It does not need to, since readers already fail on a manifest whose files have another count.

From format level 12 on, rows plus `skipped` must equal the ranges. `HandOffCountsTest` has the case.

| Option | Why not |
|---|---|
| Exempt row stores, whose movers never counted deleted rows | Half of the routes would stay unchecked. |
| Let a row store fall short by up to the table's count of deletions, so that earlier movers go on | That count only grows, and is not kept by range. After one bulk deletion every later hand-off could lose as many rows. |
| A new error code | An earlier worker takes a code that it does not know for a stranger's answer, and drops the message. `malformed` reaches its log and the table's health, with the upgrade step. |
| Refuse hand-offs to nowhere that skip nothing | They are how an operator and a salvage give rows up. |

The cost is one upgrade step: an earlier mover stops at a row-store range that has a deleted row, once the level is raised. It loses nothing.

## What remains

A mover that reports its lost rows as skipped is believed. A model that tried every log of three positions, every file and every pair of counts left only two kinds of
wrong hand-off: a false `skipped`, and a gap that a duplicate cancels. Neither differs from an honest commit, so no rule of the catalog can refuse it. Having a second
worker read each range before the commit would double the reads of every move, to guard against a principal that may overwrite the rows anyway. The collector makes that
second reading later, keeps the source's copy, and says so.
