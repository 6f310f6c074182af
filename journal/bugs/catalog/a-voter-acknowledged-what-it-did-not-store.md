# A voter acknowledged entries that it did not store

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: A28.

Bug A28. Found by an independent test of the nodes.

**How it showed.** Two voters went back to old disks, and an operator vouched for them. The third had been paused, far ahead in the history that was given up. It resumed, one of the others was killed,
and a commit was answered as saved although only the leader's disk held it.

**Cause.** The library acknowledges any entries up to its applied index, without storing them or comparing them with its own.

**Fix.** `AppliedPrefix` fails such a call if it holds an entry that the leader would count. That is rule 1 of [the fix for D1](a-follower-refused-what-it-had-applied.md), which has the argument.

**Test.** `CatchingUpTest.aVoterThatIsAheadInAnotherHistoryAcknowledgesNoEntryThatWouldCount`.

**Cost.** Such a voter no longer makes up a majority, so nothing is saved while it is needed. It logs an error that says so. Empty its directory while the others serve.
