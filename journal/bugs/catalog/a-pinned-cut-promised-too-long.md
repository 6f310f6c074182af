# A pinned cut promised too long

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: B22.

Bug B22. Found by an independent test of the catalog and its clients.

**How it showed.** While the voters' disks stalled, a cut through a named pin promised more time than the pin had.

**Cause.** The promise was reckoned from the last stamp that had been applied, less a second. But the leader's clock ran on during the stall, and its later stamps ended the pin sooner.

**Fix.** The leader's clock never runs more than that second ahead of the stamp that it has revealed, and never makes up the time that it waited.

**Test.** `LeadershipTest`.

**Cost.** The catalog clock runs slow while commits take over a second, so claims, pins and the horizon then last longer.
