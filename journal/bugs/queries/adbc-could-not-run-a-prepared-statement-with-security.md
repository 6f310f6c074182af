# ADBC could not run a prepared statement with security

Date: 2027-01-09. Area: queries. Status: fixed. Ids: statements/97.

**Found** by an independent test of the fixes to statements. On a secured server, a prepared statement of Java's ADBC driver was refused for lacking a credential.

**Cause.** The driver, 0.20.0, passes its connection's headers to `prepare`, but not to the calls that run or close the statement.

**Fix.** The handle carries the credential, sealed under a key of its connection. The catalog checks it at each call, like any other.
Trusting the connection alone was rejected, since a proxy may share one between clients. Trusting the handle alone was rejected, since clients may log it.

**Test.** `GeneratedClientsLongIT` with ADBC, and `SqlServerIT.aHandleStandsForItsCredentialOnlyOnItsOwnConnection`.

**Cost.** After a reconnection, ADBC must prepare its statements again.
