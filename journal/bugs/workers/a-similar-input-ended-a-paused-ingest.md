# A similar input ended a paused ingest

Date: 2027-01-09. Area: workers. Status: fixed.

Found by reading the code beside [the same mistake for one equal row](one-equal-row-ends-another-jobs-live-ingest.md).

**How it showed.** An ingest waited for its pipe. Another input that began much like it was refused, and the first then failed with `progress_changed`.

**Cause.** `Start.takeNote` took a similar ingest's note over before it refused.

**Fix.** The note of a pipe's ingest that is between two batches is left alone. The refusal says to end that ingest before `--forget`, since its count of rows may still grow.
A file cannot pause, so a silent ingest of one is frozen or dead, and is still shut out.

**Test.** `RepeatedInputsIT.aRefusedInputLeavesTheNoteOfAPausedIngestAloneAndAnEarlierReleaseCanReadIt`.

**Cost.** None.
