# A note's writer failed when a quicker one replaced the note

Date: 2027-01-09. Area: stores. Status: fixed. Ids: simulation/30.

**Found by** the simulation.

**How it showed.** A collector's round failed without a fault, since the note that it was syncing had gone.

**Cause.** A writer of counts or edits deletes the notes that its own outranks, also unfinished ones.

**Fix.** A failed write is no error if a note that says as much is there.

**Test.** The simulation's seed 30 at this commit. No ordinary test forces the race.

**Cost.** None.
