# A filter on a local Parquet file gave nulls

Date: 2027-01-09. Area: queries. Status: fixed. Ids: statements/12.

Found by an independent test of statements.

**How it showed.** `FROM 'input.parquet' WHERE status IS DISTINCT FROM 'void'` also gave the void rows, with a null for their text.

**Cause.** [DuckDB reads a page that it skips as nulls](a-test-for-null-found-a-text.md), and only attached files were guarded.

**Fix.** The optimizers that give a reader filters are off for a query that may name a Parquet file. The narrower guard of attached files needs the trial plan, and DuckDB cannot serialize a plan that reads Parquet.

**Test.** `GeneratedStatementsIT.aFilterOnAFileOfPyArrowsFindsOnlyItsNulls`. PyArrow wrote its file without a dictionary, from the ids 0 to 5 and `["void", None] * 3`.

**Cost.** Such a query skips no row group or partition by its filters, and sorts for an `ORDER BY` with a `LIMIT`. It was not timed.
