# ADBC was refused every prepared statement

Date: 2027-01-09. Area: queries. Status: fixed. Ids: statements/11.

**Found** by an independent test of statements. A prepared INSERT was refused for lacking `fedcat-autocommit`, which the connection had.

**Cause.** ADBC sends its headers when it prepares, but not when it executes.

**Fix.** A handle of a statement is made only under that header, and so stands for it.

**Test.** `SqlServerIT.aStatementThatWasPreparedUnderAutocommitRunsWithoutThatHeader`.

**What that left.** The driver omits its credential from that call too. That has [its own fix](adbc-could-not-run-a-prepared-statement-with-security.md).
