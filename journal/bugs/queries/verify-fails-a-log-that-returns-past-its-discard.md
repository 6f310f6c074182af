# Verify fails a log that returns past its discarded records

Date: 2027-01-09. Area: queries. Status: fixed. Ids: engines/81.

Found by an independent test of 8bab72b0. b23ec63d does so too.

**How it showed.** After `table detach --discard`, `verify` passed. The log returned under its name, with a start after the discarded records, and `verify` then reported those as a gap. Under a new name it passes.

**Cause.** `Census.passOverUnpublished` leaves a log that had a namesake to the counts. `Definitions.neverPublishedOf` leaves out of those what the namesake had published.
That may be meant, but the same rows then get two verdicts.

**Fix.** `verify` passes over the positions between where the log was left and where it returned. The catalog keeps only the last such start, so of an earlier one it says that it cannot tell.
In a table that has been salvaged they stay a gap, since they may be what was given up.

**Test.** `VerifyIT.aLogThatReturnsBeyondItsDiscardedRecordsHasOnlyItsOldGap`.
