# JDBC read another instant outside UTC

Date: 2027-01-06. Area: queries. Status: fixed. Ids: B3.

Bug B3. Found by an independent test of the queries.

**How it showed.** `getTimestamp` read 10:00Z as 20:00Z in New York, and as 08:00Z in Berlin.

**Cause.** The driver applies its JVM's offset to Arrow's times and timestamps, and sends no zone. No Arrow type is right in every zone.

**Fix.** A Java client that does not name UTC in `fedcat-jvm-zone` gets times and timestamps as ISO text, in its listings and its prepared
statements. JDBC prepares every statement, so `fedcat sql` and plain ADBC keep Arrow's types.

**Test.** `SqlServerIT.jdbcInAnotherZoneGetsTheRightTimeOrAnError`.

**Cost.** `getTimestamp` needs the property, even in UTC. Java's ADBC needs the header to get Arrow's types from a prepared statement.
