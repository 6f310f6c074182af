# A row that returned to its deferred key was doubled

Date: 2027-01-09. Area: workers. Status: open. Ids: keyed/72.

Found by an independent test of the fixes to keyed tables.

**How it showed.** One transaction moved row a onto the key of b. Then b left, returned and left again. The table lost a and showed b twice, within one publish and with no bad record.

**Cause.** The mark that b was displaced from that key outlives its first delete. So `DoubledKeys.judge` finds that the second names both the earlier and the later row, takes them for equal, and keeps the later.

**Fix.** None yet.

**Test.** `harness/known-issues/run keyed/72`, which is expected to fail.
