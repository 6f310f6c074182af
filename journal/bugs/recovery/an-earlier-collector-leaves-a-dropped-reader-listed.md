# An earlier collector leaves a dropped reader listed

Date: 2027-01-09. Area: recovery. Status: open. Ids: recovery/74.

Found by an independent test of the fixes to recovery, at e7b64a45.

**How it showed.** If a collector of b23ec63d frees a dropped table that shared a local log, this release trims that log no more until an operator runs `table trim`. The collector names that command.

**Cause.** The earlier release ends the hold but leaves the entry in `Readers`, so `Doubts.forgottenReader` takes the holds for ones that were put back.

**Test.** `harness/known-issues/run recovery/74`.
