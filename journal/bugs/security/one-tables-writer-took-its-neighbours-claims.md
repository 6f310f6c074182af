# One table's writer took its neighbours' claims

Date: 2027-01-06. Area: security. Status: fixed. Ids: C18.

Bug C18. Found by an independent test of the budgets.

**How it showed.** With `write` on one table, 28 requests took its namespace's share of the claims for a day. The movers of the other tables there got none.

**Cause.** Budgets were shared by namespace alone, while a grant may name one table.

**Fix.** A namespace's share is [shared again](../../../docs/admission.md#budgets) by the same rule. Claims are counted by principal, and definitions and working state by table. History and grants have no such counts, so a sender with grants on single tables leaves a quarter of the namespace's share of those.

**Test.** `BudgetTest.theWriterOfOneTableLeavesRoomForItsNeighbours`.

**Cost.** Such a sender gets 9/16 of a budget, where it got 3/4. One that floods the history or the grants still stops the others in its namespace whose grants name single tables, but no pool. Speed was not measured.
