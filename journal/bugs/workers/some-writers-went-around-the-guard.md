# Publishers, sweeps and erasers went around the guard against a catalog that went back

Date: 2027-01-09. Area: workers. Status: fixed. Ids: recovery/03, recovery/31, leads/10.

**Found by** an independent test of the operator's tools.

**How it showed.** The guard fired, but a keyed table's publishes, or two sweeps, raised the count until the collector was content and deleted a confirmed `INSERT`. `bad-records --move-to` erased a forgotten record without writing it.

**Cause.** Each caller had to remember the check, and the count left bad records out.

**Fix.** Only an `EditTurn` gives out the means to stage an edit, and it checks first. Screening publishers and the eraser make the same check, which also counts bad records.

**Test.** `ForgottenWritesIT.aKeyedTablesPublisherDoesNotCatchUpWithForgottenEdits` and `forgottenBadRecordsAreNotErased`.

**Cost.** A few listings for each publish of a keyed table.
