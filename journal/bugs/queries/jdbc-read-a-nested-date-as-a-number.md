# JDBC read a nested date as a number

Date: 2027-01-07. Area: queries. Status: fixed. Ids: N141.

Bug N141. Found by an independent test of the stock JDBC driver.

**How it showed.** `getString` gave `[20455]` for `[DATE '2026-01-02']`, and `getArray().getArray()` and `getObject` gave that integer too. In UTC, a nested `time`
or `timestamptz` came as its microseconds.

**Cause.** The driver converts only a column's own value. Inside a list, a struct or a map it passes on what Arrow stores.

**Fix.** A Java client's prepared statement gets nested dates, times and timestamps as ISO text, in every zone.

**Test.** `SqlServerIT.jdbcReadsNestedDatesAndTimesAsSuchAndNotAsNumbers`.

**Cost.** The prepared statements of Java's ADBC driver get text there too, since the server cannot tell it from JDBC.

**Looked at, and no wrong answer.** `setQueryTimeout` throws if the first rows are late. After them the driver no longer applies it, and the server's own limit ends
the query with an error. No result ended early without one.
