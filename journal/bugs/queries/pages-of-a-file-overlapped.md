# Pages of a file overlapped

Date: 2027-01-09. Area: queries. Status: fixed. Ids: statements/04.

Found by an independent test of statements.

**How it showed.** Ten pages of a Parquet file, by `LIMIT` and `OFFSET` and joined to a table, gave some rows twice and others never.

**Cause.** `preserve_insertion_order` was off whenever a query named a table and had no `ORDER BY`. A table's rows have no order, but a file's do.

**Fix.** It stays on if the query may read a file, or has a `LIMIT` beside a table function or `VALUES`.

**Test.** `GeneratedStatementsIT.pagesOfAFileDoNotOverlapBesideATable`.

**Cost.** Such a query may read a table's splits on one thread. It was not timed.
