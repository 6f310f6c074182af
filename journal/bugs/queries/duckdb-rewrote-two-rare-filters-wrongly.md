# DuckDB rewrote two rare filters wrongly

Date: 2027-01-07. Area: queries. Status: fixed. Ids: N147.

Bug N147. Found by an independent test of the queries.

**How it showed.** `-d < 'NaN'::double` matched no row. `try_cast(ts AS timestamp_ns) IS NOT DISTINCT FROM NULL` missed the rows whose cast fails.

**Cause.** DuckDB's expression rewriter moves the negation or the cast to the other side of the comparison, where it means something else.

**Fix.** As for `date_trunc`, a query goes without that rewriter if it negates a column, or has both a `try_cast` and an `IS DISTINCT FROM` (`MovedOperands`).

**Test.** `PruningIT.aNegationOrATriedCastKeepsItsMeaningInAComparison`.

**Cost.** Such queries may skip fewer files. Not measured.

An independent test of this fix found the same wrong count where the negated column was named by `COLUMNS(...)` or by its position. Those count as columns now, and the test has both.
