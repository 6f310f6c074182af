# After a salvage, a repeated load added nothing

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/22.

**Found by** an independent test of the operator's tools.

**How it showed.** It exited with 0, though the salvage had given its rows up.

**Cause.** The table's note of loads outlived their rows.

**Fix.** A salvage that gives files up keeps a copy of that note, and a load of a file in the copy stops and says how to go on. Removing the note would have doubled the loads that survived.

**Test.** `NotFoundIsNotEmptyIT.aLoadFromBeforeASalvageIsNotTakenForDone`.

**Cost.** A second note, until the operator forgets it.
