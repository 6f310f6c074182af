# A pipe whose name a query computed read as empty

Date: 2027-01-06. Area: queries. Status: fixed. Ids: B39.

Bug B39. Found by an independent test of the fix for [B20](a-piped-file-read-as-empty.md).

**How it showed.** `NOT IN (FROM read_csv('/dev/' || 'stdin'))` excluded nothing, with exit code 0.

**Cause.** `Pipes` looked only at the strings that stood in the query's text.

**Fix.** It has DuckDB compute the argument that names the files, and looks at the strings in the value. It also follows the SQL that `query` is
given. A pattern needs no look: in a trial, DuckDB's patterns matched no pipe and no device.

A name that uses `current_setting` is refused, since the DuckDB that computes it has other settings than the query's.

**Test.** `PruningIT.aFileThatCanBeReadOnlyOnceIsRefused`.

**Cost.** A local query starts one more DuckDB for each list of files or computed name. Not measured.
