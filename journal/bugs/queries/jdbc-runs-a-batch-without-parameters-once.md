# JDBC runs a batch without parameters once

Date: 2027-01-09. Area: queries. Status: fixed. Ids: statements/16.

**Found** by an independent test of statements. Three `addBatch` of `SET n = n + 1` added 1.

**Cause.** Arrow's driver 18.3.0 counts a batch's rows only as it binds their values.

**Attempts.** Its recorded calls are the same for one run and for three. Announcing a dummy parameter would make the driver demand a value for it. The driver must be mended. Until then, bind a value, or call `executeUpdate` each time.

In the driver's source, `AvaticaParameterBinder` sets the count of rows only if a row has values. Nor can a server refuse such batches, since it would refuse every plain update with them. Driver 19.0.0 has the same fault.

| Program | Recorded between the preparing and the closing |
|---|---|
| three `addBatch`, `executeBatch` | `DoPut`, an empty schema of 156 bytes, a batch of 69 without rows |
| one `addBatch`, `executeBatch` | the same headers and bytes |
| `Statement.executeUpdate` | the same headers and bytes |

A server's only choices before that call are the parameters and the columns that it announces. Both were tried with the driver:

| Announced | Outcome |
|---|---|
| a parameter that the SQL lacks | Every `PreparedStatement.executeUpdate` without parameters fails in the driver, with a `NullPointerException`. |
| a column that the SQL lacks | `Statement.executeUpdate` is then sent as a query, so a batch could be refused. But a query's reply has no count, so every plain update would lose its own. |

**Test.** `aParameterThatTheSqlLacksFailsAPreparedUpdate`, `aColumnThatTheSqlLacksMakesAPlainUpdateAQuery`, `JdbcDriverIT.aBatchWithoutParametersLacksItsSize` and `aBatchWithoutParametersLooksLikeAPlainUpdate` hold the proof.

**Fix,** on 2027-01-10. [Our own driver](../../decisions/our-own-jdbc-driver.md) prevents it, and Arrow's is refused such statements. `OwnJdbcDriverIT.aBatchRunsEachOfItsEntriesOnce` and `SqlServerIT.arrowsBareDriverOnlyQueriesWithoutParameters` test that.
