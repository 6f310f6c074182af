# JDBC binds a date as a number

Date: 2027-01-09. Area: queries. Status: open. Ids: statements/51.

**Found** by an independent test of statements. `setDate` of 2024-03-05 stored 19787 in a `long` column. Dates and times are confused alike.

**Cause.** Arrow's driver 18.3.0 keeps a date or a time as a bare count, and puts it into the announced type.

**Attempts.** Its recorded calls are the same for that date and for `setLong(19787)`. Announcing text or a decimal would make the driver refuse `setLong` too. The driver must be mended.

**Test.** `JdbcDriverIT.aDateLooksLikeItsCountOfDays` holds the proof for numbers.
