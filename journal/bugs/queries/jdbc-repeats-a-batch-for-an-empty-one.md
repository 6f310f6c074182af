# JDBC repeats the last batch for an empty one

Date: 2027-01-09. Area: queries. Status: fixed. Ids: statements/07.

**Found** by an independent test of statements. A loop that flushes every 100 rows, and at its end, stored 300 rows for 200.

**Cause.** Arrow's driver 18.3.0 keeps its last parameters, and sends them again for an empty batch.

**Attempts.** The driver's calls were recorded. Their headers and bytes equal those of a program that adds the same values again, which is ordinary, as for `n = n + ?`. An update's reply cannot change the handle, and a cookie would come back alike in both. So a server could only drop or refuse sound batches. The driver must be mended. Until then, call `executeBatch` only after an `addBatch`.
An empty batch that follows no other can be told apart, and changes 0 rows.

In the driver's source, `executeBatch` replaces the parameters only as it binds a row, and then always calls `executeUpdate`, which reads only a count from the reply. Driver 19.0.0 has the same fault.

| Program | Recorded between the preparing and the closing |
|---|---|
| add 7, run, run | twice: `DoPut`, a schema of 237 bytes, a batch of 158 that ends in `0000000000001c40` |
| add 7, run, add 7, run | the same headers and bytes |

**Test.** `JdbcDriverIT.anEmptyBatchLooksLikeARepeatedOne` holds the proof.

**Fix,** on 2027-01-10. [Our own driver](../../decisions/our-own-jdbc-driver.md) prevents it, and Arrow's is refused such statements. `OwnJdbcDriverIT.aBatchRunsEachOfItsEntriesOnce` and `SqlServerIT.arrowsBareDriverOnlyQueriesWithoutParameters` test that.
