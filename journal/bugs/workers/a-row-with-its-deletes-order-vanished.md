# A row with its delete's order vanished

Date: 2027-01-09. Area: workers. Status: fixed. Ids: leads/05.

Found by an independent test of earlier leads.

**How it showed.** A producer sent a tombstone and a new row in one millisecond, to a table that timestamps order. The row never showed, and nothing said so.

**Cause.** A grave won every tie.

**Fix.** From level 14 on, the row wins if it cannot be a replay. Otherwise it is set aside. See [the decision](../../decisions/which-change-of-a-key-wins.md).

**Test.** `KeyHistoriesIT.aRecordThatMayBeNewOrAReplayIsKeptWhereTheUserSeesIt`.

**Cost.** Promise 13.8 names that exception. An ordinary replay can leave bad records.
