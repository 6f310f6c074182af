# The check of the promises misjudged two runs

Date: 2027-01-07. Area: testing. Status: past.

Two faults of `harness/promises` itself. Found by the authors' own runs of it.

**How they showed.** The run `leaderless` twice ended as *incomplete*, since no hand-off from rows to files had been saved. And one secured run failed by promise 36, for a 503 within a second of another node's SIGTERM.

**Cause.** A calm mover copies for 3 s on average, under a claim of 0.1 to 15 s. In 40 s the row movers made two to six hand-offs, and most were rightly refused, as `claim_ended` or `range_corrected`.
So chance decided whether there was one to judge. The 503 said "the grant had not reached every node yet": the write had crossed a change of its own sender's access, which gets that answer whether or not a node is stopping.

**Fix.** A calm run still lasts at least its time, with the same load and faults, and then goes on until each kind of change has been saved, for up to five times as long again. Without one it is still incomplete.
The judge of 36 passes over a 503 only if it has that message, and a change of that guest's access was under way.

**Test.** The kept history that failed by 36 passes, and the incomplete one is seen to lack a change.

**Cost.** That run can take four minutes.
