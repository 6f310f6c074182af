# ADBC was refused every prepared statement

Date: 2027-01-09. Area: queries. Status: open. Ids: statements/11.

**Found** by an independent test of statements. A prepared INSERT was refused for lacking `fedcat-autocommit`, which the connection had.

**Cause.** ADBC sends its headers when it prepares, but not when it executes.

**Fix.** A handle of a statement is made only under that header, and so stands for it.

**Test.** `SqlServerIT.aStatementThatWasPreparedUnderAutocommitRunsWithoutThatHeader`.

**Still open.** The driver omits its credential from that call too, so a secured server refuses it. Only a handle that authenticated its bearer would help, and clients do not treat handles as secrets.
