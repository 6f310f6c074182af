# The leader ended a live pin

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: A19.

Bug A19. Found by an independent review of the known issues.

**How it showed.** A backup was pinned for two hours. Seconds later, commits to another table made the leader end the pin, and the collector deleted the rows that the backup named. Any tenant could bring that about.

**Cause.** To keep history from filling the disks, the leader ended every pin that held over `max_pinned_history_mib`.

**Fix.** Nothing ends a pin early. The state machine says no beforehand, as `over_budget`: to a pin or a renewal whose history is forecast not to fit, and to commits once history fills half the voters' room. See the [budgets](../../../docs/admission.md#budgets). `max_pinned_history_mib` now limits only the forecast, and is unset by default. Both clients go on renewing after such a refusal.

The limits are those of the largest majority, since the smallest voter's would let one full disk stop all commits. A voter that has gone silent counts with what it last said.

**Test.** `BudgetTest.aFloodOfHistoryStopsOnlyItsOwnNamespaceAndEndsNoPin`, `BudgetTest.aPinIsGrantedOnlyForAsLongAsItsHistoryWillFit`, `ForgottenPinIT` and `CapacitiesTest`.

**Cost.** A long pin may be refused under heavy load or on a small disk. If load far outgrows a forecast, commits are refused until the pin ends. Ticks and the voters' health reports carry three more numbers.
