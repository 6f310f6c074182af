# An upgrade by backup lost later writes

Date: 2027-01-08. Area: recovery. Status: fixed.

**Problem.** The steps stopped the workers, but not jobs that run `ingest` or `correct`. One job between the backup and the stop lost 50 confirmed rows and a correction.
The check, the discard and `verify` all said what they say when nothing is lost.

**Fix.** From level 11, an upgrade [needs no backup](../../decisions/a-replicated-format-level.md). From format 8, the steps stop every writer and compare the backup's version with the clock.

That comparison leaves a moment before the nodes stop, and the old release cannot close it. It has no read-only mode, and a voter that runs alone shows only its snapshot.
Dropping all tables after the backup would fence writers, but a forgotten collector would then delete the stores.
So the stores have the last word: `backup discard` counts the rows that it would lose, and refuses until they are given up by number. A change of schema in that moment is still lost.

**Test.** `harness/upgrade/open-samples 8` restores a backup over stores in which `bcf4b43d` wrote after it. It expects the refusal, and gets the rows back by the export.
