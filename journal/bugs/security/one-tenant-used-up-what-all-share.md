# One tenant used up what all share

Date: 2027-01-06. Area: security. Status: fixed. Ids: C9.

Bug C9. Found by an independent test of security.

**How it showed.** One tenant could fill the heap with tables, the disk with history, or the limits on claims and grants, after which nobody else got any. Its renewals of claims that did not exist made the catalog forget everybody's request ids.

**Cause.** Every limit was one number for the whole catalog.

**Fix.** A namespace may hold at most three times what is left of each of the [budgets](../../../docs/admission.md#budgets). Under a large heap the fixed limits on claims and grants come first, so they are shared in the same way. All outcomes are kept by principal, and the largest loses its oldest. Ids are still forgotten by age for all principals together, or one's retry of another's old request would apply again. When too many dropped sources wait for a collector, the largest namespace loses its oldest. A node shortens the problems in pools' reports to an equal part for each table.

**Test.** `BudgetTest`, for tables, claims, grants, history, outcomes and dropped sources, and `ReportSizeTest`.

**Cost.** A namespace that is alone gets three quarters of a budget, unless an admin of `*` asks. Below a heap of 1 GiB, fewer than a million ids are remembered. A new id is looked for among all principals that used its quarter of a second. Speed was not measured.
