# JDBC saves an update that is run as a query, and reports an error

Date: 2027-01-09. Area: queries. Status: fixed. Ids: statements/57.

**Found** by trying each of JDBC's ways to run a statement. `Statement.executeQuery` of an `UPDATE` saved it, and threw "Statement did not return a result set". `PreparedStatement.executeQuery` saves it too, and succeeds.

**Cause.** Arrow's driver 18.3.0 runs the statement first, and looks at the kind of its result afterwards.

**Attempts.** Its recorded calls are the same as for `executeUpdate`, so no server can refuse the one and run the other. Announcing a column would spare the error, but [cost every update its count](jdbc-runs-a-batch-without-parameters-once.md). The driver must be mended.

**Test.** `JdbcDriverIT.anUpdateThatIsRunAsAQueryLooksLikeAnyOther` holds the proof.

**Fix,** on 2027-01-10. [Our own driver](../../decisions/our-own-jdbc-driver.md) prevents it, and Arrow's is refused such statements. `OwnJdbcDriverIT.aCallThatThrowsHasChangedNothing` and `SqlServerIT.arrowsBareDriverOnlyQueriesWithoutParameters` test that.
