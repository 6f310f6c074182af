# JDBC read another day, or another time

Date: 2027-01-06. Area: queries. Status: fixed. Ids: B45.

Bug B45. Found by an independent test of the queries.

**How it showed.** `getDate` gave a later day for 10 October 1582. In UTC, `getString` cut a `time` to milliseconds.

**Cause.** The driver builds `java.sql.Date`, `Time` and `Timestamp`, which cannot hold those values. Text is no cure: `getDate` on text shifts the same days.

**Fix.** `JdbcValues` fails a Java client's prepared statement when its result has such a value, also a nested one, and says to cast the column. The siblings are
timestamps on those days, a day that the client's zone skipped, and years outside 1 to 9999.

**Test.** `SqlServerIT.aDateOrTimeThatJdbcWouldReadAsAnotherIsRefused`.

**Cost.** The server cannot tell which getter will be used, or JDBC from Java's ADBC. A client that reads such values rightly must send `fedcat-read-times=unchecked`.
