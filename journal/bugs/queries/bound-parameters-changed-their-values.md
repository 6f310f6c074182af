# Bound parameters changed their values

Date: 2027-01-06. Area: queries. Status: fixed. Ids: B4.

Bug B4. Found by an independent test of the queries and the engines.

**How it showed.** Through JDBC, 1.5 was compared with an `int` column as 1, and 3,000,000,000 as a negative number. Through ADBC, unsigned
numbers turned negative, a dictionary's code was taken for its value, and an `int64` overflowed at 32 bits.

**Cause.** JDBC forces a value into the announced type without a check. The server wrote whatever Java object Arrow gave it as a constant
without a type.

**Fix.** `Parameters` announces numbers as doubles, except directly under a cast to `BIGINT`. `Constants` validates each vector, writes a
typed constant for each type that it knows, and refuses all others. A double from JDBC that is whole becomes an integer again, and is
refused from 2^53 on.

**Test.** `ConstantsTest` and `SqlServerIT.jdbcsNumbersAreNotNarrowedToTheirPlaceholders`.

**Cost.** JDBC needs `?::bigint` for keys from 2^53 on. An `int64` that is added to a date needs `?::int`.
