# An ingest could forget the loads

Date: 2027-01-09. Area: workers. Status: fixed. Ids: inputs/23.

Found by an independent test of loads and ingests.

**How it showed.** `ingest --forget fedcat-load` removed the history of loads, and the next load doubled every file.

**Cause.** `Forgetting` spared only an inbox's note.

**Fix.** It refuses that id too.

**Test.** `RepeatedInputsIT.anIngestCannotForgetTheLoads`.

**Cost.** None.
