# A row that returned to its deferred key was doubled

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/72.

Found by an independent test of the fixes to keyed tables.

**How it showed.** One transaction moved row a onto the key of b. Then b left, returned and left again. The table lost a and showed b twice, within one publish and with no bad record.

**Cause.** The mark that b was displaced from that key outlives its first delete. So `DoubledKeys.judge` finds that the second names both the earlier and the later row, takes them for equal, and keeps the later.

**Fix.** `DisplacedRows` keeps the list of rows that the source has under the key beside the table's one, each with its origin and its values. A delete takes one out, or gives the latest back.
The earlier marks are still written, so either release can go on with the other's transaction.

A generated test led to four more faults of this kind, which are fixed too:

- Only the last displaced row was known, so a third row of a key could not be given back.
- An update of the displaced row replaced the other one. Its `before` now tells which it means.
- A row that was given back, and displaced again in the same round, was sought at the delete's position.
- A replayed update passed for one that follows an insert which has waited, if others had committed during its transaction. Our first guard missed it when a later delete had spared the key.

**Test.** `DeferredKeysIT.theTableEndsAsItsSourceAndNoReplayChangesIt` has 7,500 transactions, with publishes and rewrites between their steps. 450 more ran once on the real Debezium.

**Cost.** Two more marks for each row that is still displaced when a round ends. An update of a doubled key is read once more.
