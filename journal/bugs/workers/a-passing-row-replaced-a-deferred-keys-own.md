# A passing row replaced a deferred key's own

Date: 2027-01-09. Area: workers. Status: open. Ids: keyed/41.

Found by reading [the decision](../../decisions/a-delete-names-its-row.md), which admitted it.

**How it showed.** One transaction moved a row onto a taken deferrable key, and on to a free one. If a publish fell between the steps, the taken key kept the passing row's values.

**Cause.** Its own row had died in the earlier commit.

**Fix.** A mark names that row's origin. `DisplacedRows` reads the dead row, checks its values, and has the edit add it again.

**Test.** `DebeziumRecordsIT.soItDoesIfAPublishFallsBetweenItsSteps`.

**Cost.** Two marks for each insert over a row whose delete is not in the same round.

**What is open.** A rewrite of its file between the two publishes leaves the dead row out. The key then keeps the passing row, and a bad record says so.
