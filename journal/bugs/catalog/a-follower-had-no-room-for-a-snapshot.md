# A follower had no room for a snapshot

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: D7.

Bug D7. Found by an independent test of the nodes.

**How it showed.** A follower that had fallen behind was sent a snapshot, and ran out of memory while it loaded it.

**Cause.** It holds its old catalog until the new one is loaded, and one catalog was allowed 70% of the heap.

**Fix.** The [budgets](../../../docs/admission.md#budgets) add up to 45% of the heap, so two catalogs fit.

**Test.** `FullHeapIT.whatTheLeaderAdmitsEveryVoterCanSnapshotAndLoadAgain`, and `BudgetTest` for the limits.

**Cost.** See [wide tables](../security/wide-tables-ended-every-voter.md).
