# A stopped lane's backlog starved the other lanes

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/32.

Found by an independent test of the fixes to keyed tables.

**How it showed.** No `publisher --once` published their newer records.

**Cause.** The fix of keyed/02 ended all lanes at the stopped one's time.

**Fix.** If a lane stops in a backlog, the round begins again without it.

**Test.** `ChangeStreamsLongIT.aStoppedLanesBacklogHoldsNoOtherLaneBack`.

**Cost.** None.
