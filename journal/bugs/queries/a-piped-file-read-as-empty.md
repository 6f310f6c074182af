# A file that was piped into `fedcat sql` read as empty

Date: 2027-01-06. Area: queries. Status: fixed. Ids: B20.

Bug B20. Found by an independent test of the queries.

**How it showed.** `NOT IN (FROM read_csv('/dev/stdin'))` excluded nothing, with exit code 0.

**Cause.** DuckDB opens a query's files each time that it binds the query, and the first binding used the pipe up.

**Fix.** `Pipes` refuses a query whose table, or a string in whose table function, names a pipe or a device. The error says to save it to a
file. A name that the query computes was [not seen](a-pipe-with-a-computed-name-read-as-empty.md) at first.

**Test.** `PruningIT.aFileThatCanBeReadOnlyOnceIsRefused`.

**Cost.** One look at the disk for each such string.
