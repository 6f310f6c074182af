# A load under a name was forgotten

Date: 2027-01-09. Area: workers. Status: fixed. Ids: inputs/20, inputs/25.

Found by an independent test of loads and ingests.

**How it showed.** A file that was first loaded with `--again` was doubled by the next plain load. `--again` on 12,000 files pushed 4,000 out of the history.

**Cause.** The name was mixed into the digest, so each name took a place of its own.

**Fix.** The history has [one entry for each file](../../decisions/knowing-an-input-again.md), which lists its names.

**Test.** `RepeatedInputsIT.aFileTakesOnePlaceInTheHistoryHoweverOftenItIsLoaded`.

**Cost.** It takes format level 14. Files that were loaded below it keep their old entries.
