# A catalog could not be loaded again

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: D6.

Bug D6. Found by an independent test of the nodes.

**How it showed.** The leader admitted a catalog that ran well, but that no voter could load from its snapshot.

**Cause.** The leader measured the heap in use. Tables that are built by commits share memory, such as their lanes of zeros, and tables that are loaded do not.

**Fix.** The [budgets](../../../docs/admission.md#budgets) charge each value as if it shared nothing, and add up to 45% of the heap.

**Test.** `FullHeapIT.whatTheLeaderAdmitsEveryVoterCanSnapshotAndLoadAgain`. Each flood in `BudgetTest` also checks that a catalog which was loaded refuses in the same words.

**Cost.** See [wide tables](../security/wide-tables-ended-every-voter.md).
