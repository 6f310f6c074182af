# An earlier release's discard gives rows up uncounted

Date: 2027-01-09. Area: recovery. Status: open. Ids: core/61.

Found by an independent test of the operator's tools, at 30b91500.

**How it showed.** A catalog of level 13 is restored, and keeps a confirmed row that came after its backup. 'backup discard --yes' of 3e28f9b0 erases that row's only copy, with no count and no refusal. upgrading.md relies on that refusal to find missed writers.

**The cause.** The count is made only by the present command. The catalog gives an earlier client a restored table's retention, which is all that its discard needs.

**The fix.** None has been tried.

**The test.** `harness/known-issues/core/61-an-earlier-discard-gives-rows-up-uncounted.py` exits with 1 while the bug shows. `CONTROL=1` leaves its trigger out.
