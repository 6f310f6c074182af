# JDBC cut a fraction that was bound to a bigint

Date: 2027-01-06. Area: queries. Status: fixed. Ids: B42.

Bug B42. Found by an independent test of the queries.

**How it showed.** With 1.9 bound, `id = ?::bigint` found the row 1. With 1.9 written in the query, it finds the row 2.

**Cause.** The server announced that placeholder as an `int64`, for which the driver sends `longValue()` of any number. No other type takes both a `long` and a fraction exactly.

**Fix.** To a Java client it is announced as a double, like every other number, and SQL's own cast rounds it. A whole number from 2^53 on is refused, with two ways on:
`?::varchar::bigint`, or the connection property `fedcat-bound-bigints=long`, which brings the `int64` back.

**Test.** `SqlServerIT.jdbcsNumbersAreNotNarrowedToTheirPlaceholders`.

**Cost.** An application that binds keys from 2^53 on with `setLong` needs the property.
