# An earlier release's second table of a name is in no export

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: leads/96.

**Found by** an independent test of [an earlier fix](a-later-table-of-an-earlier-release-is-in-no-export.md), at e5eb667c.

**How it shows.** After its backup, 30b91500 drops a table, creates it again, and writes and folds rows. After the restore the export is empty, without the hint at `--lost-id`, and the discard says that nothing is kept. A table that was created again after one restore also loses sight of such rows at the next.

**Cause.** `TablesWithoutPlates.before` looks for folded namesakes only if the present table is younger than the last restore. Real name plates are always read.

**Fix.** The search goes by the rule that the name plates have, for any table of a restored catalog. An empty export names `--lost-id` also for a restored table, if a backup was from below format level 15.

**Test.** `LaterDefinitionsIT.aTableWithoutNamePlatesThatReplacedARestoredOneIsFound`.

**Cost.** [The search's](a-later-table-of-an-earlier-release-is-in-no-export.md), now also for restored tables.
