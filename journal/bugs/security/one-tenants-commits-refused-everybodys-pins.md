# One tenant's commits got everybody's pins refused

Date: 2027-01-06. Area: security. Status: fixed. Ids: C19.

Bug C19, which came with [the fix of A19](../catalog/the-leader-ended-a-live-pin.md). Found by an independent test of the budgets.

**How it showed.** A tenant made and dropped a wide table 31 times. Another tenant's pin, its renewal and the operator's pinned backup were then refused as `over_budget`.

**Cause.** The forecast of a pin's history projected everybody's commits, and no share limits history below a quarter of the room.

**Fix.** The catalog counts in what proportions the namespaces wrote the retained and the recent history. Where several have tables, each counts for at most a quarter of the limit, both for what a pin holds already and for what it will. Admins of `*` obey no share, so their commits count in full, and a catalog without security decides as before.

**Test.** `BudgetTest.oneNamespacesCommitsGetNobodysPinRefused`, and `theOnlyNamespaceIsStillKeptFromAPinThatWouldStopItsCommits`.

**Cost.** If one namespace among several commits more than the disks can keep for a pin, the pin is now granted, and that namespace's commits are refused once it has its share. Four namespaces that flood together can still get long pins refused. Each commit updates two more counts, which snapshots hold; speed was not measured.
