# Lost writes and damage in row stores

Date: 2027-01-05. Area: stores. Status: decided.

> **Question.** How does a reader know that a row store holds the revision that the catalog saved, with the rows that were written?
> **Choice.** A revision's number is the token of its write claim. Each position has exactly one version, and each value has a checksum.
> **Deciding number.** Cuts, commits and the catalog's state gain no field. Rows gain about five bytes for each value, and a dozen more.
> **Status.** In use. The time that the checksums and the read-back take has not been measured.

## The problem

Revisions used to count up by one. A writer staged revision 2 and its commit was refused. The next writer erased that staging, staged its
own revision 2, and was saved. A standby that had only the first then served it as the second. An independent review showed this with a copy of the
database, and `StandbyLongIT` showed it on the old code with a real streaming standby.

The same review changed doubles with `extra_float_digits = 0`. Running the store's contract on a database with many such settings, and changing its
tables from outside, found more on the old code: 23 of 36 cases failed on PostgreSQL, and 15 of 30 on SQLite.

## Telling two stagings apart

We built only the last of these options, and reasoned about the others.

| Option | For | Against |
|---|---|---|
| A token for each lane in the cut, beside its revision | Revisions keep counting from 1. | A fourth vector in every cut, delta, snapshot, split and client. |
| The writer names its new revision in the commit | It could tell two attempts under one claim apart. | Three kinds of change gain a field, in JSON and in binary. |
| The writer marks its revision as saved in the store, after the commit | The catalog does not change. | A writer can die between the two, and a reader cannot tell that from a loss. |
| The revision rises to the token, and by at least one | No format changes, and the rule is one `max`. | Revisions have gaps, and take a few more bytes. |

fedcat's writers already took a new claim for every staging, so with the last option every staging has a number of its own. A lane lists the
revisions that it holds, and erases an abandoned one from the list when it erases its rows. A writer that keeps one claim still works, since the
revision then rises by one, but its stagings can share a number. `docs/status.md` lists that.

The collector checks every lane's current revision before it frees anything of the table. The log may hold the only other copy of rows that a
hand-off put into the lost revision.

## Noticing changed rows

A scan could not count rows, because a deleted row left a gap. A deletion now writes a version too, so a page of 2,048 positions must
have 2,048 versions. That also made paging simpler.

One checksum for each row would be smaller, but a query would have to read every column to check it, and dropping a column would rewrite every row.
So each value has 28 bits of a CRC-32C, in a list that the row's own checksum covers. `SqliteContractTest.noFlippedBitGivesOtherRows` flips a
bit in every byte of a small lane that is not zero. Each scan then fails or gives the right rows.

A list of PostgreSQL's settings can never be complete, so the checksums are also the defence against the settings that we missed. A check at read time
alone would come after the log had been trimmed. The writer therefore reads its rows back in the same transaction.

`HostilePostgresLongIT` also passed, in one run by hand, through PgBouncer 1.18 in transaction mode, set to discard the session after every transaction.

## The way out

`fedcat salvage` stages whatever is left as a new revision, and commits it with a publish of no rows. That needed no new kind of change. The lane
knows that the base of its last staging was saved, but not whether that staging was. The default drops it, since showing a refused write is the
bug that we started from, and an option keeps it.

## What we got wrong

Our first check in the collector wanted the lane to hold the retention's lowest revision. That number can come from another source at the same
location, so the check would have failed on a sound store. We saw it by reading, and moved the exact check to the table's current cut.
