# Through the connector, Trino lost rows of a join on floats

Date: 2027-01-06. Area: queries. Status: fixed. Ids: N94.

Bug N94. Found by an independent test of the engines, and until now only described.

**How it showed.** With Trino's default settings, a join on a `float` column lost the rows in which `-0.0` should have matched `0.0`.

**Cause.** Trino 483 compares a `real` with a short `IN` list by its bits, and filters a join's rows with such a list after the connector has read them.

**Fix.** The connector fails a scan that meets a `-0.0` in a `float`, and says to widen the column. Showing the column as `double` was rejected, because `f = 0.1` would then silently stop matching. So was dropping the sign, which changes the value. A connector cannot tell which side of a join a column is on, so it cannot refuse only the joins.

**Test.** `TrinoLongIT.aJoinOnFloatsIsRightOrFails`.

**Cost.** Every query that reads such a value fails, unless `fedcat.negative-zero=allow` is set. The differential test sets it, to go on comparing signs. `float` columns are no longer read lazily. Speed was not measured.
