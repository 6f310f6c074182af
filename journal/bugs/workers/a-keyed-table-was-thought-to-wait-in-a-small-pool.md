# A keyed table was thought to wait for ever in a pool without room

Date: 2027-01-09. Area: workers. Status: fixed. Ids: K35.

Found by reading the code.

**How it showed.** It never did, with two pools.

**Cause.** The reading missed that a refusal of room fails the publisher's round.

**Fix.** None was needed. Since 72ea8584 a pool offers a table whose rounds have failed for 20 s, and another takes it.

**Test.** `SmallPoolLongIT`.

**Cost.** The table waits for those 20 s.
