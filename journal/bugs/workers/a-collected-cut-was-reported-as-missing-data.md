# A collected cut was reported as missing data

Date: 2027-01-09. Area: workers. Status: fixed.

An independent test gave the lead, and a check of the rows on starved cores, with a retention of 6 s, showed it.

**How it showed.** A collector and an inspector reported that a file store's metadata was missing. Nothing was lost, and the next round passed.

**Cause.** Both read a cut without a pin. Their rounds took longer than the retention, and another collector had freed that snapshot.

**Fix.** If the table has changed since, and the horizon has passed the cut, they say that the round outlasted the retention. A real loss shows in the next round's cut too.
We did not hide the failure, since rounds that always take so long never collect anything.

**Test.** `SurveyIT`.
