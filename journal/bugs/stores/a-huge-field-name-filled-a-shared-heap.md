# A huge name of a field filled a shared heap

Date: 2027-01-09. Area: stores. Status: fixed.

Found by reading the code.

**How it showed.** The owner of a PostgreSQL row store could put a huge text into its bookkeeping, which a pool or a front then fetched.

**Cause.** Only rows were measured before they were fetched.

**Fix.** The driver's `maxResultBuffer` bounds every result to about an eighth of the heap. To measure first would have taken a guard for each query. The failure is not retried, and counts as no loss.

**Test.** `HostilePostgresLongIT.bookkeepingThatIsLongerThanTheHeapFailsOnlyItsScan`.

**Tiny rows.** The driver counts only the bytes of values, so millions of tiny rows took more heap than the limit. A result now has at most one row for each 384 bytes of heap, or 4,096 for a table of names.
The same test covers it. Each of its cases ran out of memory without the fix.

**Cost.** A lookup by keys fetches 256 rows at a time, so that long rows stay below the limit. With 2 GiB, a result of over 5.5 million positions needs a larger heap.
