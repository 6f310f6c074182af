# ADBC runs the text that it prepared before

Date: 2027-01-09. Area: queries. Status: a limit. Ids: statements/68.

**Found** by an independent test of the clients and connectors.

**How it shows.** An `AdbcStatement` is prepared and run, and then gets another text with `setSqlQuery`. Unless it is prepared again, `executeUpdate` saves the first `INSERT` once more, and reports a row. The second is never run. A query likewise answers the first text.

**Cause.** The driver keeps its prepared statement when the text changes. The server gets the old handle, as from a meant repeat.

**Why no server can mend it.** In 0.20.0, `FlightSqlStatement.setSqlQuery` only sets a field, which a prepared statement's run never reads. So the new text is not sent, and the calls are those of the program without it.

**Fix of the loss,** on 2027-01-10. Java's ADBC [can no longer prepare](../../decisions/our-own-jdbc-driver.md) a statement that changes rows or has parameters, nor run a prepared query as an update.

**What remains** is a prepared query without parameters, which answers its earlier text. To refuse that `prepare()` would refuse every query of Arrow's JDBC driver. A recording server saw these calls for `SELECT 1`:

| Client | `Handshake` | `DoAction` | gRPC in the user agent |
|---|---|---|---|
| JDBC 18.3.0 with a password | with `Basic` | with `Bearer`; 123 bytes | 1.71.0 |
| ADBC 0.20.0 with a password | the same | the same headers and bytes | 1.65.0 |
| JDBC with no credential | none | the same bytes | 1.71.0 |
| ADBC with no credential | an empty one | the same bytes | 1.65.0 |

The version of gRPC is whichever the application has. Two accidents do differ: that empty handshake, and the credential that ADBC leaves out when it later runs the query.
A rule could be made of both, and was not built. It would hold only for these two versions, and lapse when a connection is made again.

**Test.** `GeneratedClientsLongIT.adbcCannotPrepareAStatementThatChangesRows`.
