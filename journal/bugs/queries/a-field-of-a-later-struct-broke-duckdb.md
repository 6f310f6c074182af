# A field of a struct that some file lacks broke DuckDB's database

Date: 2027-01-08. Area: queries. Status: fixed.

Found by an independent test of attached tables. No release had the bug.

**How it showed.** After `schema add-column t u 'struct<a: long, b: long>'` on a table with files, `sum(u.b)` and `WHERE u.b > 5` failed with `FATAL Error: database has been invalidated`.

**Cause.** DuckDB asks the scan for the one field, but makes a missing column's default in the type of the whole struct.

**Fix.** `ParquetScan` passes each struct through a `CASE` that changes no value, so the scan reads it whole.

**Test.** `test_lake.py`, `test_a_part_of_a_column_that_some_files_lack_is_null_there`. Such queries failed by hand without the fix.

**Cost.** A query of one field reads the whole struct, and skips no row group by it. That was not measured. It could be spared where every file is known to have the column.
