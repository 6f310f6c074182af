# JDBC binds a date as a number

Date: 2027-01-09. Area: queries. Status: fixed. Ids: statements/51.

**Found** by an independent test of statements. `setDate` of 2024-03-05 stored 19787 in a `long` column. Dates and times are confused alike.

**Cause.** Arrow's driver 18.3.0 keeps a date or a time as a bare count, and puts it into the announced type.

**Attempts.** Its recorded calls are the same for that date and for `setLong(19787)`. Announcing text or a decimal would make the driver refuse `setLong` too. The driver must be mended.

In the driver's source, a converter takes only the value, which is an `Integer` for `setInt`, `setDate` and `setTime` alike. Under each of 13 announced types, those three were all refused or sent the same bytes. Driver 19.0.0 has the same fault.

| Program | Recorded between the preparing and the closing |
|---|---|
| `setDate` of 2024-03-05 | `DoPut`, a schema of 237 bytes, a batch of 158 that ends in `00000000c052d340` |
| `setLong(19787)` | the same headers and bytes |

**Test.** `JdbcDriverIT.aDateLooksLikeItsCountOfDays` and `underEveryTypeADateATimeAndAnIntLookAlike` hold the proof.

**Fix,** on 2027-01-10. [Our own driver](../../decisions/our-own-jdbc-driver.md) prevents it, and Arrow's is refused such statements. `OwnJdbcDriverIT.aCallThatThrowsHasChangedNothing` and `SqlServerIT.arrowsBareDriverOnlyQueriesWithoutParameters` test that.
