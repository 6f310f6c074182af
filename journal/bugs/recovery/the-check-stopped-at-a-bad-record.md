# `backup check` stopped reading a lane at a record that did not fit

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/27.

**Found by** an independent test of the operator's tools.

**How it showed.** It passed a log with a damaged record behind a bad one.

**Cause.** The verifier ends a split at its first misfit, and the check dropped that finding.

**Fix.** After a misfit, the check reads the lanes again and goes on past each, as a relocation does.

**Test.** `NotFoundIsNotEmptyIT.theCheckReadsOnPastARecordThatDoesNotFit`.

**Cost.** None.
