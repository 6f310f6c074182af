# JDBC ignored a time limit or a cancellation

Date: 2027-01-10. Area: queries. Status: fixed.

**Found** by an independent test of the driver. `cancel` and `setQueryTimeout` did nothing to a statement that changes rows. With a frozen server, a query with a limit of 1 s had not ended after 40. `isValid` never asked the server.

**Cause.** Arrow's driver applies both only while it fetches rows.

**Fix.** `Stopper` makes a statement's calls in a gRPC context, which a timer or `cancel` ends. `isValid` prepares a query in one, and closing a statement waits at most 5 s.

**Tests.** `OwnJdbcDriverIT.aChangeCanBeCancelledOrTimeOut` and `aTimeLimitHoldsWhenTheServerIsFrozen`.
