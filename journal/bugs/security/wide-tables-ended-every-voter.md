# Wide tables ended every voter

Date: 2027-01-06. Area: security. Status: fixed. Ids: C5.

Bug C5. Found by an independent test of security.

**How it showed.** A tenant created wide tables until every voter ran out of memory.

**Cause.** The leader watched its own heap, and guessed what the requests under way would add. For wide tables with long names the guess was far too low.

**Fix.** Each table is charged for its packed columns and mappings, by the state machine and in log order. See the [budgets](../../../docs/admission.md#budgets). Charges depend only on values, never on what is shared in memory, so a voter that has loaded a snapshot decides as the others do. `HeapLimiter` keeps only its limit of 90%, for history that is not on disk yet.

**Test.** `FullHeapIT.whatTheLeaderAdmitsEveryVoterCanSnapshotAndLoadAgain`, and `BudgetTest.aFullCatalogTakesNoTableButCanShrinkAndStillTakesWrites`.

**Cost.** Tables may take a quarter of the heap as charged, where they could fill 70% of it. So a large catalog needs a larger heap than before. A full catalog refuses as `over_budget`, and no longer answers `overloaded`.
