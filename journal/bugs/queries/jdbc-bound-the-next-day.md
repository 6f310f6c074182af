# JDBC bound the next day

Date: 2027-01-07. Area: queries. Status: fixed. Ids: N200.

Bug N200. Found by an independent test of the queries.

**How it showed.** `setDate` with a `java.sql.Date` at noon of 1 June 1960 bound 2 June. So did a midnight that was bound with the `Calendar` of another zone.
A date from `Date.valueOf` without a `Calendar` was right in each of three zones, and a later date with a time of day keeps its day.

**Cause.** In the driver, 18.3.0, `setDate` at once divides the local milliseconds by those of a day, in Avatica's `DateTimeUtils.sqlDateToUnixDate`. The division
rounds towards zero, which is upwards before 1970. That is before the driver looks at the type that the server announced, so the server gets the same bytes as for the next midnight.

**Fix.** The server refuses a day up to 1 January 1970 from JDBC's `setDate`. As for [a timestamp](jdbc-cut-a-bound-timestamp.md), the error gives two ways on: bind text, or say with the
connection property `fedcat-bound-dates=midnight` that the dates have no time of day.

**Test.** `SqlServerIT.aDateThatJdbcMayHaveRoundedUpIsRefusedAndTextBindsIt`.

**Cost.** An application that binds such days with `setDate` needs the property, also if its dates were right. Other clients are not affected.
