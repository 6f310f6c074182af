# JDBC rounded a decimal half as a double

Date: 2027-01-07. Area: queries. Status: fixed. Ids: N140.

Bug N140. Found by an independent test of the stock JDBC driver.

**How it showed.** With the `BigDecimal` 2.5 bound, `?::bigint` gave 2. With 2.5 written in the query, it gives 3.

**Cause.** The driver sends a `BigDecimal` and a `double` as the same bytes. DuckDB rounds a double's half to the even number, and a decimal's away from zero.

**Fix.** The server cannot know which was meant. So it refuses a half from a Java client if the query casts that placeholder to a whole number. The error
names `?::double::bigint` and `?::varchar::decimal(38, 9)::bigint`. Halves on which the two rules agree are refused too, since a long decimal just below one arrives as that half.

**Test.** `SqlServerIT.aHalfIsNotRoundedAsADoubleWhenItMayHaveBeenADecimal`.

**Cost.** An application that binds a `double` half there must name the type. Comparisons, such as `n >= ?`, are not affected.
