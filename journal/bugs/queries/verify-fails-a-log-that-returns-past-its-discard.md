# Verify fails a log that returns past its discarded records

Date: 2027-01-09. Area: queries. Status: open. Ids: engines/81.

Found by an independent test of 8bab72b0. b23ec63d does so too.

**How it showed.** After `table detach --discard`, `verify` passed. The log returned under its name, with a start after the discarded records, and `verify` then reported those as a gap. Under a new name it passes.

**Cause.** `Census.passOverUnpublished` leaves a log that had a namesake to the counts. `Definitions.neverPublishedOf` leaves out of those what the namesake had published.
That may be meant, but the same rows then get two verdicts.

**Fix.** None yet.

**Test.** The script `engines/81`. In the control, the log has a new name.
