# One table stopped a pool's planning for all

Date: 2027-01-07. Area: workers. Status: fixed. Ids: N211.

Bug N211. Found by an independent test with a tenant's key.

**How it showed.** A tenant made the cut of its own table larger than a node will send, and added a column. From then on the shared pool took on no other tenant's new table, and logged "Could not list the tables" each second.

**Cause.** The pool reads the cut of each table whose schema has changed. One that failed ended the whole look, before any claim or takeover.

**Fix.** That table keeps its workers, and is tried again in the next look. The others go on.

**Test.** `WorkerPoolTest.aTableWhoseCutFailsKeepsNoOtherFromBeingPlanned`.

**Cost.** None.
