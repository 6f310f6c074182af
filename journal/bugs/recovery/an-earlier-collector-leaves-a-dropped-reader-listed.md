# An earlier collector leaves a dropped reader listed

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/74.

Found by an independent test of the fixes to recovery, at e7b64a45.

**How it showed.** If a collector of b23ec63d frees a dropped table that shared a local log, this release trims that log no more until an operator runs `table trim`. The collector names that command.

**Cause.** The earlier release ends the hold but leaves the entry in `Readers`, so `Doubts.forgottenReader` takes the holds for ones that were put back.

**Fix.** Every release notes on the roster that a table leaves, with a version. A reader's entry now has the version at which its stay began, and counts as ended by a note from then on. The note of an earlier stay excuses nothing, and is taken down when the table returns.

**Test.** `ReadersTest`.

**Cost.** One more reading of the roster in a round. An entry that 59b5f621 wrote has no version until this release has seen its hold. If b23ec63d freed the table before that, nothing tells it from a lost hold, and `table trim` is needed once.
