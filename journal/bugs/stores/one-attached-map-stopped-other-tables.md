# One attached map stops other tables for good

Date: 2027-01-09. Area: stores. Status: open. Ids: engines/57, outside/56.

Found by an independent test of the clients and connectors, at b23ec63d.

**How it showed.** PyIceberg wrote a map with a repeated key, and its table was attached. Reading it failed with DuckDB's `INTERNAL Error`. From then on, another namespace's attached table with a list failed with `database has been invalidated`, in the front and in the SQL server. By the code, so does every file that such a process reads through that database.

**Promise.** A broken table delays no other, and a failure in the SQL server fails only the query that caused it.

**Cause.** DuckDB invalidates its database after any internal error, and `Sql.connectStreaming` and `connectShared` keep one for the life of the process (stores/iceberg parquet/Sql.java).

**Fix.** Those databases hold no data, so DuckDB is told not to invalidate them. To open a new one would still have failed the readers that were under way.

**Test.** `AttachedFieldsTest.aMapThatRepeatsAKeyFailsNoOtherFile`.

**Cost.** None.

**The map itself** failed its query, although Parquet says that the last value counts. DuckDB scans such a map, but does not cast it. After a failure, a file with a map is now read on from the same row, with only the last entry of each key.
The test is `theLastValueOfARepeatedKeyCounts`.

**What is left.** The query still fails if the file's map has another type than the column's, as after a widening, for DuckDB then casts it inside the scan. The decoder for `BYTE_STREAM_SPLIT` refuses it too. The script is `outside/56`.
