# A query of deep lists never ended

Date: 2027-01-09. Area: queries. Status: fixed. Ids: stress/01.

Found by an independent test of limits.

**How it showed.** `SELECT len(v)` of one list nested 30 deep gave no answer in a minute, though types may nest 32 deep.

**Cause.** The time of DuckDB's Parquet reader doubles with each level. At depth 22, plain DuckDB took 0.8 s to read one such value from Parquet, and under 5 ms to read, cast or parse it otherwise.

**Fix.** If a query needs a column with more than 8 lists or maps inside each other, fedcat's own reader decodes the table's files. We had planned to refuse such columns, which would have withdrawn a promise.

**Test.** `GeneratedStatementsIT.aListOfTheGreatestDepthIsWrittenAndRead`.

**Cost.** Such a query takes the slower way for all its columns. It was not timed.
