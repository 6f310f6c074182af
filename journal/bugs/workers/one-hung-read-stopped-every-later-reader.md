# One hung read stopped every later reader

Date: 2027-01-09. Area: workers. Status: fixed. Ids: rows/15.

Found by an independent test of rows under faults.

**How it showed.** One read of a keyed table's dead file hung in a pool. The file was back at once, but the workers that replaced the first published nothing.

**Cause.** `DeadRows` had every later reader wait for the first. `ManifestCache` did the same, and held a lock that other tables' manifests could need.

**Fix.** Both use `SharedReads`, which holds no lock. After 10 s a waiter begins the read again, and that patience doubles. The first read to end serves all.

**Test.** `HungReadTest`.

**Cost.** A read that rightly takes over 10 s may be made again by a thread that waits for it.
