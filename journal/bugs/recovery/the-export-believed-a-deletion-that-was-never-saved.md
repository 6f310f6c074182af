# The export believed a deletion that was never saved

Date: 2027-01-09. Area: recovery. Status: fixed.

Found by the simulation's seed 1000027, while [its exemptions were reviewed](../../runs/rebuilding-from-an-export.md).

**How it showed.** A corrector staged a row's deletion, and its commit was refused. After a restore, the export listed that row under `deleted`, and an operator who followed the guide deleted a confirmed row.

**Cause.** A lane keeps its last write until the next one replaces it, saved or not. `KeptVersionReader` gave every deletion that it found.

**Fix.** A deletion is certain only up to the revision that the lane knows to be saved. The row of a later one goes to `other`. When a restored table writes to the lane, the copy of its later versions gets that revision in its name.
In a copy that an earlier release made, the last write counts as unsure.

**Test.** `ExportedDeletionsIT`.

**Cost.** A saved deletion whose writer died before it told the lane is listed under `other` too.
