# One equal row ends another job's live ingest

Date: 2027-01-09. Area: workers. Status: fixed. Ids: inputs/63.

Found by an independent test of loads, ingests and statements at 96207ec5.

**How it shows.** A file that shares one row with a live ingest, whose pipe pauses, is refused, and also ends that ingest with `progress_changed`.

**Cause.** `Start.Noted.foundIn` takes the note over before it refuses, even if the equal row is among those that are done.

**Test.** `harness/known-issues/inputs/63-one-equal-row-ends-another-jobs-live-ingest.py`.
**Fix.** A note is taken over only if it has a batch to settle. The second job is still refused, since a paused run looks like a dead one. With `--id` it is not.

**Test.** `RepeatedInputsIT.aRefusedInputLeavesTheNoteOfAPausedIngestAloneAndAnEarlierReleaseCanReadIt`.

**Cost.** None.
