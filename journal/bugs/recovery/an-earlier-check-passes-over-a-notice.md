# An earlier release's check passes over a notice

Date: 2027-01-09. Area: recovery. Status: open. Ids: core/60.

Found by an independent test of the operator's tools, at 30b91500.

**How it showed.** A row store is relocated after a backup, with its notice, and takes a confirmed row. After the restore, 'backup check' of 3e28f9b0 says that the stores hold all of the table, and lifts the quarantine. The table then runs on the stale location, and no export has the row.

**The cause.** That release knows no notices, and the catalog gives it the list of restores and takes its LiftQuarantine whatever level it supports.

**The fix.** None has been tried.

**The test.** `harness/known-issues/core/60-an-earlier-check-passes-over-a-notice.py` exits with 1 while the bug shows. `CONTROL=1` leaves its trigger out.
