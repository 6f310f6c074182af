# A runner refuses a list that it read before

Date: 2027-01-09. Area: queries. Status: fixed. Ids: statements/90.

**Found** by an independent test of the bounds by the heap. e5eb667c does not have it.

**How it showed.** An ingest takes a row with a list of 3 million ints, or of 550,000 structs of two ints. With default settings the SQL server then fails a query of that column, while the row is in a log or a row store. e5eb667c answered from the log.
The error advises `-Xmx`, and 64 bytes for each character. But a runner's heap is set by `--query-memory`.

**Cause.** `NestedHeap` counts 64 bytes for each element against a third of the heap, which in a runner is 512 MiB. An ingest checks against its own, larger heap.

**Fix.** The margin protects processes that tenants share. A runner serves one credential, and is replaced if it runs out of memory, so it counts against its whole heap.

**Not chosen.** A heap of over 1 GiB for each runner, or a lower limit for ingests, which would refuse rows that were taken before.

**Test.** `RunnersLongIT.aRunnerReadsALongListThatAnIngestTakes`.
