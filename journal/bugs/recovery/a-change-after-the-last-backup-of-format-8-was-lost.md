# A change after the last backup of format 8 was lost

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: core/08, K5.

Recorded with [the fix of later writes](an-upgrade-by-backup-lost-later-writes.md), and shown by a script.

**How it showed.** A forgotten client added a column after the backup's version had been compared with the clock, and before the nodes stopped. The restored catalog lacked it.

**Cause.** The steps left the old nodes open to their clients after the backup. No comparison can close that gap.

**Fix.** The steps shrink the old cluster to one voter, restart that on a loopback address which no client knows, and take the backup there.
The old release cannot be given a freeze, and this one cannot replay its disks, so the fix is in the steps alone.

**Test.** `harness/upgrade/restore-format-8` follows them on the real old release, without security.

**Cost.** Two more steps. To give the upgrade up after them, the voters must be added again.
