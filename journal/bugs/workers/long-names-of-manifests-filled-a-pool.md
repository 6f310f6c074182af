# Long names of manifests filled a pool

Date: 2027-01-07. Area: workers. Status: fixed. Ids: N214.

Bug N214. Found by an independent test with a tenant's key. It is a way round the fix of N163.

**How it showed.** A tenant gave a table 16,000 manifests with names of 1,000 characters, dropped it, and went on under a new name. After 43 tables the shared pool ran out of memory.

**Cause.** A client bounds the cuts that it holds in bytes, but counted 64 bytes for a manifest, whatever its name.

**Fix.** It counts the names' bytes, and a log's marks. The front's estimate counts the names too.

**Test.** `HeldTablesTest.soDoTablesWhoseManifestsHaveLongNames`. The front's estimate has no test of its own.

**Cost.** None.
