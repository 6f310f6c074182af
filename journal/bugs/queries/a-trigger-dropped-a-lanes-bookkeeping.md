# A trigger dropped a lane's bookkeeping, and the write was saved

Date: 2027-01-06. Area: queries. Status: fixed. Ids: N98.

Bug N98, which the fix of N24 had missed. Found by an independent test of the clients and stores.

**How it showed.** With a trigger that swallowed inserts into `fields`, the first ingest after a new column was saved. The whole lane then failed every scan, and its salvage too.

**Cause.** A staging read back its rows and its revision, but not the SQL tables `lane` and `fields`.

**Fix.** `LaneState.save`, with which every such transaction ends, reads both back.

**Test.** `HostilePostgresLongIT.aRuleThatSwallowsTheBookkeepingFailsTheStagingAndNotTheReader`.

**Cost.** Two more queries in each write to a lane. Speed was not measured.
