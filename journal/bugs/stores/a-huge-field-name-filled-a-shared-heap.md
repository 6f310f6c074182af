# A huge name of a field filled a shared heap

Date: 2027-01-09. Area: stores. Status: fixed.

Found by reading the code.

**How it showed.** The owner of a PostgreSQL row store could put a huge text into its bookkeeping, which a pool or a front then fetched.

**Cause.** Only rows were measured before they were fetched.

**Fix.** The driver's `maxResultBuffer` bounds every result to about an eighth of the heap. To measure first would have taken a guard for each query. The failure is not retried, and counts as no loss.

**Test.** `HostilePostgresLongIT.bookkeepingThatIsLongerThanTheHeapFailsOnlyItsScan`.

**Not covered.** The driver counts only the bytes of values, so millions of tiny rows take more heap than the limit.
