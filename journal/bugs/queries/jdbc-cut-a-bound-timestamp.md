# JDBC cut a bound timestamp to milliseconds

Date: 2027-01-06. Area: queries. Status: fixed. Ids: B37.

Bug B37. Found by an independent test of the queries.

**How it showed.** With a row's own timestamp, 10:00:00.123456, bound by `setTimestamp`, `sent = ?` missed the row and `sent > ?` returned it.

**Cause.** In the driver, 18.3.0, `setTimestamp` at once turns its value into a `long` of milliseconds, in Avatica's `TypedValue.jdbcToSerial`. That is
before the driver looks at the type that the server announced, so no announcement can save the microseconds.

**Fix.** The server refuses a timestamp from JDBC's `setTimestamp`. The error gives two ways on: bind text, which is exact, or say with the
connection property `fedcat-bound-timestamps=millis` that milliseconds are enough.

At first it let whole seconds through. But 10:00:00.000456 arrives as the same bytes as 10:00:00, so one value in a thousand still gave a wrong answer.
The stored rows cannot settle it either: a row at exactly 10:00:00 passes `sent >= ?` for one of those values and not for the other.

**Test.** `SqlServerIT.aTimestampThatJdbcMayHaveCutIsRefusedAndTextBindsItWhole`.

**Cost.** Every application that uses `setTimestamp` needs the property, also for the midnights of an ordinary report.
