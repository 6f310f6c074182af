# A relocation leaves a hold on a shared log

Date: 2027-01-09. Area: recovery. Status: open. Ids: leads/65.

Found by an independent test of the operator's tools, at 30b91500.

**How it showed.** Two tables read one log. One is relocated to a copy, and later dropped. Its hold stays at the old location, so the other table's log is never trimmed again, and the collector gives no reason.

**The cause.** Departures.keeps takes a relocated source for the same source, so nothing releases the hold at a log's former location.

**The fix.** None has been tried.

**The test.** `harness/known-issues/leads/65-a-relocation-leaves-a-hold-on-a-shared-log.py` exits with 1 while the bug shows. `CONTROL=1` leaves its trigger out.
