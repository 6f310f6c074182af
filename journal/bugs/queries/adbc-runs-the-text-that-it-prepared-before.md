# ADBC runs the text that it prepared before

Date: 2027-01-09. Area: queries. Status: open. Ids: statements/68.

**Found** by an independent test of the clients and connectors.

**How it shows.** An `AdbcStatement` is prepared and run, and then gets another text with `setSqlQuery`. Unless it is prepared again, `executeUpdate` saves the first `INSERT` once more, and reports a row. The second is never run. A query likewise answers the first text.

**Cause.** The driver keeps its prepared statement when the text changes. The server gets the old handle, as from a meant repeat.

**Why no server can mend it.** In 0.20.0, `FlightSqlStatement.setSqlQuery` only sets a field, which a prepared statement's run never reads. So the new text is not sent, and the calls are those of the program without it.

**Test.** `harness/known-issues/statements/68-adbc-runs-the-text-that-it-prepared-before.py`.
