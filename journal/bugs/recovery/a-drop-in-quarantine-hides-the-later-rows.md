# A drop in quarantine hides the later rows

Date: 2027-01-09. Area: recovery. Status: open. Ids: leads/68.

Found by an independent test of the operator's tools, at 30b91500.

**How it showed.** A restored table is dropped while it is in quarantine. The export had its later row before the drop, and succeeds with 0 rows after it. The row stays on disk, but no command finds it.

**The cause.** A drop in quarantine records no departure, so KeptData has no place to read, and 'backup export' does not say that it looked nowhere.

**The fix.** None has been tried.

**The test.** `harness/known-issues/leads/68-a-drop-in-quarantine-hides-the-later-rows.py` exits with 1 while the bug shows. `CONTROL=1` leaves its trigger out.
