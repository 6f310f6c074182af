# An earlier client overlooks a failed ingest

Date: 2027-01-09. Area: workers. Status: fixed. Ids: inputs/62.

Found by an independent test of loads, ingests and statements at 96207ec5.

**How it shows.** At level 15, a failed ingest of this release that b23ec63d repeats with one early row changed succeeds and doubles 50,000 rows, though old clients are to be refused what they would misread.

**Cause.** `IngestNote` has the new key `traces`, so b23ec63d cannot parse the note and passes over it. Only an equal first batch collides, by the id.

**Test.** `harness/known-issues/inputs/62-an-earlier-client-overlooks-a-failed-ingest.py`.
**Fix.** The traces are kept at the end of the note's `doubt`. The earlier release can parse that, and refuses a repeat.

**Test.** `RepeatedInputsIT.aRefusedInputLeavesTheNoteOfAPausedIngestAloneAndAnEarlierReleaseCanReadIt`. It fails if the note gets the key `traces` again.

**Cost.** That release's refusal quotes the traces.
