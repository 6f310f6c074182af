# A stall of the catalog refused a meant repeat

Date: 2027-01-09. Area: workers. Status: fixed.

Found by `RepeatedIngestIT.aRunThatBeginsJustAfterAnotherHasSucceededIsASecondIngest`, which failed once on a very busy machine.

**Cause.** A run states its age by its own clock, and the catalog counts that back on the catalog clock. `Leadership.stampMs` holds that still once a commit has taken a second, and never makes the time up.
A run's first commit after a success is refused on purpose, for its margin. If that commit stalled, the second reached back to before the success. By the code, nothing else can order the two stamps so; the failed run itself left no record of its clock.

**Fix.** A run reads the catalog clock in its first call, and takes what that has since lost off its age.

**Test.** `NoteTest.aRunThatBeganAfterAnotherSucceededGoesOnThoughTheCatalogsClockHasStoodStill`.

**Cost.** One more read for each ingest.

[One case is left](a-repeat-that-starts-in-an-outage-is-refused.md).
