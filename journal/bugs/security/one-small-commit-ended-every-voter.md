# One small commit ended every voter

Date: 2027-01-06. Area: security. Status: fixed. Ids: C4.

Bug C4. Found by an independent test of security.

**How it showed.** A commit of 50 KB that added a lane to each of some large logs filled the heap, and did so again at each restart. Another held up all writes for 50 s. Small publishes that rewrote every chunk of a table's lanes ended a follower that was catching up.

**Cause.** The leader guessed from a request's size what it would take, and `add_lanes` escaped the limit on what one commit defines. A follower kept each recent version for its readers, by age alone.

**Fix.** The state machine charges what a request did, after deciding it, against the [budgets](../../../docs/admission.md#budgets). `add_lanes` counts towards the 64 MiB that a commit may define. The changes of one commit may be about a million fields behind their schemas in all. `RecentCatalogs` drops a version once the apply thread has since allocated a sixteenth of the heap.

**Test.** `BudgetTest.addedLanesAreCharged`, `BudgetTest.oneCommitCannotAddLanesToLargeLogsWithoutEnd` , `BudgetTest.oneCommitCannotCompareThousandsOfFieldsForEachOfItsChanges` and `RecentCatalogsTest`.

**Cost.** Each commit updates its namespace's sums, for the parts of the table that it replaced. A follower under very large commits may need a second round for a read. Speed was not measured.
