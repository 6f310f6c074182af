# A stopped lane's older record replaced a newer one

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/81.

Found by reading the code.

**How it showed.** A table had no order. A bad record stopped a lane, and a key's later record arrived in another. Once the lane went on, the older one won.

**Cause.** Timestamps decide only within a round.

**Fix.** The publisher reads the keys that wait in a stopped lane. A lane with a later record of such a key waits too, unless an order decides. Storing each winner's timestamp would have needed a format, and holding back all lanes would let one record stop a table.

**Test.** `ChangeStreamsLongIT.aRecordWaitsForItsKeysOlderOneInAStoppedLane` and `aRecordWaitsForItsKeysOlderOneThatDoesNotFitYet`.

**Cost.** The keys of a stopped lane's backlog lie in the heap.
