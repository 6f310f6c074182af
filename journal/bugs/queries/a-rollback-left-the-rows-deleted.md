# A rollback left the rows deleted

Date: 2027-01-08. Area: queries. Status: fixed.

Over JDBC, `setAutoCommit(false)`, a `DELETE` and `rollback()` all succeeded, and the rows stayed deleted. We had listed that as the driver's own fault, which no design can remove.

**The cause.** In Arrow's driver, `ArrowFlightMetaImpl.commit` and `rollback` are empty stubs, also on its main branch at dc7ec386e. `setAutoCommit` sends nothing. The server announces that it has no
transactions, but the driver uses that only for `supportsTransactions`. So the server cannot notice either call.

It can still prevent the loss.

| Option | Verdict |
|---|---|
| Transactions in the server | The driver would never begin one. |
| Holding statements back until the connection closes | A commit and a rollback look the same. |
| A driver of our own that throws | It protects nobody who uses the stock one. |
| A switch of the server | Its operator does not know what each application expects. |
| **A connection changes rows only with `fedcat-autocommit=always`** | Chosen. The first statement of any other fails with the reason, and changes nothing. |

The rule is for all clients, not only Java's. As far as we know, Python's ADBC also turns autocommit off by default, only warns if it cannot, and then ignores `rollback()`. That was not tried.

An application that sets the property and then counts on a rollback still loses. Only the driver could tell it. `SqlServerIT.anApplicationThatMayCountOnARollbackChangesNoRow` has the test.
