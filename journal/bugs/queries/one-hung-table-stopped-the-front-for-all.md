# One hung table stopped the front for all

Date: 2027-01-09. Area: queries. Status: fixed. Ids: rows/12.

Found by an independent test of rows under faults.

**How it showed.** One table's dead file hung. After a thousand abandoned requests for it, the front answered 503 for a sound table too.

**Cause.** A request kept its memory for a minute after its caller had gone, and one table's requests could take a credential's whole share. An export that never ended also held its table's queue for good.

**Fix.** A closed connection frees its request's memory, and a reserve is kept for tables that hold little. A queue in which no export has ended for 90 s is replaced, with twice the patience each time.

**Test.** `RequestMemoryTest.theCallersOfOneTableLeaveRoomForAnother` and `ExportQueueTest.itIsStuckOnlyWhileAnExportDoesNotEnd`.

**Cost.** Requests may take a 48th of the heap more. An export of over 90 s may be begun a second time.
