# The health omitted bad records that had been published

Date: 2027-01-09. Area: workers. Status: fixed. Ids: rows/19, K45.

Recorded in the known issues, and shown by an independent test of the workers.

**How it showed.** `bad-records --set-aside` set a published record aside, and the table's health counted none.

**Cause.** Only a screening edit raised the count.

**Fix.** From level 15 on, an edit can say that it kills bad records, and the sweep's does.

**Test.** `BadRecordsIT.theErrorNamesTheCommandThatGoesOn`.

**Cost.** None. What earlier sweeps set aside stays uncounted.
