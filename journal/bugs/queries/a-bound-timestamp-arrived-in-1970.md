# A timestamp that was bound through JDBC arrived in January 1970

Date: 2027-01-06. Area: queries. Status: fixed. Ids: B1.

Bug B1. Found by an independent test of the queries.

**How it showed.** `sent >= ?` with `setTimestamp` gave every row. The project's own test passed, because `sent > 1970` is true too.

**Cause.** The server announced microseconds, and the driver writes milliseconds whatever the unit. With milliseconds alone, it would still
shift an instant by its JVM's zone.

**Fix.** `Parameters` announces times and timestamps in milliseconds. `Constants` refuses a `timestamptz` from JDBC unless the connection's
`fedcat-jvm-zone` names UTC, and says how to bind it as text.

**Test.** `SqlServerIT.jdbcInUtcBindsAndReadsTimes` and `jdbcInAnotherZoneGetsTheRightTimeOrAnError`, each in a JVM of its own. They replace
the comparison that could not fail.

**Cost.** `setTimestamp` on a `timestamptz` needs a JVM in UTC, and the property.
