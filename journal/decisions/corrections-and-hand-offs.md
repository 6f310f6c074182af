# Corrections and hand-offs

Date: 2027-01-04. Area: workers. Status: decided.

## The problem

A row may be corrected while a mover is copying it out of the row store. The catalog refuses such a hand-off, so no
correction is lost. That leaves progress: neither side may starve the other.

## Options

We built four, in b7fbe61, where `CorrectionRaceMeasurement` compares them:

- **Retry** the whole copy.
- Copy the **clean prefix** again, up to the position that the refusal names.
- **Seal first**, so that the range takes no more corrections.
- **Seal after a refusal.**

A fifth, carrying late corrections forward into the files, would need delete files that every reader applies. We did not build it.

## Measured

One lane of 100,000 rows moves from SQLite to Parquet. One corrector picks random rows of it, with random pauses at the given
mean rate. A mover gives up after 10 s. Times and copies are means of six trials, and the other figures are of all six. The
machine was shared and overloaded, so trust the counts more than the times.

| Corrections/s | Choice | Moved | Time, ms | Copies of each row | Saved | Missed | Longest correction, ms |
|---|---|---|---|---|---|---|---|
| 0 | retry | 6 | 516 | 1.0 | | | |
| 0 | clean prefix | 6 | 428 | 1.0 | | | |
| 0 | seal first | 6 | 505 | 1.0 | | | |
| 0 | seal after a refusal | 6 | 451 | 1.0 | | | |
| 3 | retry | 6 | 1,194 | 2.5 | 18 | 0 | 78 |
| 3 | clean prefix | 6 | 612 | 1.4 | 6 | 1 | 82 |
| 3 | seal first | 6 | 434 | 1.0 | 0 | 1 | 385 |
| 3 | seal after a refusal | 6 | 740 | 1.5 | 6 | 2 | 499 |
| 10 | retry | **1** | 8,647 | 15.8 | 366 | 0 | 185 |
| 10 | clean prefix | 6 | 1,623 | 3.6 | 73 | 22 | 57 |
| 10 | seal first | 6 | 416 | 1.0 | 0 | 6 | 414 |
| 10 | seal after a refusal | 6 | 792 | 2.0 | 17 | 5 | 421 |
| 50 | retry | **0** | 10,249 | 26.0 | 1,838 | 0 | 46 |
| 50 | clean prefix | 6 | 6,495 | 10.9 | 807 | 403 | 63 |
| 50 | seal first | 6 | 474 | 1.0 | 0 | 6 | 500 |
| 50 | seal after a refusal | 6 | 925 | 2.0 | 79 | 6 | 594 |

Every trial ended with exactly the corrections that had been reported saved.

## The choice

Seal first. Retrying starves the mover. The clean prefix costs more the more corrections come, and a row at the very start
that is corrected all the time would stop it. Both seals are bounded, and we first wrote the one after a refusal, to spare
corrections. It spares them only by making the rows leave one copy later: half a second, for rows that have stayed a day. For
that it doubles the copying, and has a second path that runs only in a race.

The price is one more commit for each hand-off, and that a correction to a sealed row waits for the copy. A hand-off seals about
500,000 positions at most, to keep that to seconds. A dead mover's seal ends with its claim.

## What we got wrong

We took a seal to starve no corrector, since only rows that are leaving anyway are refused. That is true of one correction.
A batch is one commit, and one leaving row refuses all of it. A batch that takes longer than the time between hand-offs, with
rows all over the store, is refused again and again until its rows have left. The measurement could not show this, as it sent
one correction at a time.

So a corrector that a mover has got ahead of takes the move claims of its lanes for its next try (`MoverHold`). It can do so
only after a mover has had its turn, so they alternate. `CorrectorIT.handOffsDuringEveryTryDoNotStarveALargeBatch` fails without the hold.

We also let a faulty mover lose rows. If it named positions that were published only after the revision that it copied, the
hand-off was saved. We thought that refusing it needed every lane's `end` at every revision. But to a copy, a publish is the same
as a correction at its first position: something written since. So publishes now go into the staircase that corrections use, and
there is no new structure. Walking the table's history instead would be exact, but one hand-off could then hold up the log for as
long as the walk takes.

The staircase holds 128 steps, and merging two can refuse a sound mover. Publishes would fill it, and the old rule of merging the
narrowest would have taken the newest first. So the newest 64 are never merged. A mover that is further behind must seal, as ours do.
