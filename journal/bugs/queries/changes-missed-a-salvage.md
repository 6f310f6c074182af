# `changes` did not notice a salvage

Date: 2027-01-09. Area: queries. Status: fixed. Ids: K10.

Found by an earlier check of the guides.

**How it showed.** A salvage gave up rows that a job had been given. The next run neither listed them nor refused its cursor.

**Cause.** A cut does not show a salvage.

**Fix.** Every salvage sets the note `salvage:last` in its commit, and a cursor keeps its tag. A count in the table would have needed a format level.

**Test.** `ChangesIT.aCursorFromBeforeASalvageIsRefused`.

**Cost.** One more request for each run.
