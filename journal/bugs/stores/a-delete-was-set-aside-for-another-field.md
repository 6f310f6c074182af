# A delete was set aside for a field that it does not need

Date: 2027-01-09. Area: stores. Status: fixed. Ids: keyed/13, K8.

Found by an independent test of keyed tables.

**How it showed.** A delete carried its row, of which one value did not fit. It was set aside, and the row stayed.

**Cause.** Every column of a delete was fitted.

**Fix.** Only its key and order are.

**Test.** `KeyHistoriesIT.aDeleteNeedsOnlyItsKeyAndOrder`.

**Cost.** None.
