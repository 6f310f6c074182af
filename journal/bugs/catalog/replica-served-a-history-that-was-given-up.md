# A read replica served a table from a history that was given up

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: B18.

Bug B18. Found by an independent test of the nodes.

**How it showed.** An operator vouched for a disk that lacked saved commits while a replica was paused. Over 4,096 entries later, the replica followed the new history and still served a lost table.

**Cause.** Only the voter compared the replica's running hash with its own, and it took an entry that it no longer remembered for a match.

**Fix.** Each change that a replica is sent carries the hash of the entry before it. The replica applies it only to that very history, and otherwise stops, to be started again.

**Test.** `TableCacheTest.changesThatFollowAnotherHistoryAreNotApplied`.

**Cost.** Up to ten more bytes for each entry that a replica is sent, which changes the peers' protocol.
