# Infinity printed as a year, and a variant as Java's text

Date: 2027-01-06. Area: queries. Status: fixed. Ids: B41.

Bug B41, its smaller siblings. Found by an independent test of the queries.

**How it showed.** `'infinity'::timestamp` gave `+294247-01-10T04:00:54.775807`. Through the SQL server, a struct in a `VARIANT` or `UNION` arrived as `{a=1}`.

**Cause.** DuckDB's driver takes the numbers that stand for infinity for times. The server made text of a struct with `toString`.

**Fix.** An infinite date or timestamp in a result is an error that asks for a cast to `varchar`, since neither Java nor Arrow has such a value. The server sends nested values as JSON, as `fedcat sql` prints them.

**Test.** `ForeignDefaultsIT.anInfiniteTimeIsNotPassedOffAsAFiniteOne` and `ArrowValuesTest`.

**Cost.** A lookup for each date and timestamp of a result. Not measured.
