# Completing updates stopped a lane, or ended every pool

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/09, stress/02.

Found by independent tests of keyed tables and of heavy loads.

**How it showed.** A bad record beside a placeholder stopped its lane despite `set_aside`. An update of 24,000 rows with 100 kB each ended each pool that took the table.

**Cause.** `Completions` scanned the new records as a query would, before the bad one was dead. And it held all earlier rows of a round in the heap.

**Fix.** It reads new records as the round does. It writes each completed row as its earlier one streams past, and only those that the round leaves alive.

**Test.** `DebeziumRecordsIT.aBadRecordNeitherStopsACompletionNorLetsAStaleRowComplete`, and `ChangeStreamsLongIT.anUpdateOfManyLongRowsFitsASmallHeap`.

**Cost.** The earlier rows are read on one thread.
