# A killed pool hid events for longer than its claims

Date: 2027-01-09. Area: workers. Status: fixed. Ids: suspects/23, K33.

Recorded in [an earlier attempt](../../decisions/a-light-table-changes-hands.md), and shown by a script.

**How it showed.** One of two pools was killed while its table got ten events a second. They stayed hidden for over the 10 s of `--claim-ttl`.

**Cause.** The pool's claim and the publisher's lasted the whole 10 s, and only then could a successor begin to join the log.

**Fix.** Those two end 5 s sooner, and last at least 5 s unless `--claim-ttl` is less.

**Test.** `HungWorkerIT.theClaimsThatNewEventsWaitForEndInTimeForASuccessorToStart`.

**Cost.** They are renewed twice as often, and a pause of 5 s may cost a pool its tables. A publisher that hangs loses its claim after 15 s, not 30.

**Limit.** The join is no quicker. On starved cores it can take longer than 5 s by itself.
