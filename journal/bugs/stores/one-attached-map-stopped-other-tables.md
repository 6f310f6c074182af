# One attached map stops other tables for good

Date: 2027-01-09. Area: stores. Status: open. Ids: engines/57, outside/56.

Found by an independent test of the clients and connectors, at b23ec63d.

**How it showed.** PyIceberg wrote a map with a repeated key, and its table was attached. Reading it failed with DuckDB's `INTERNAL Error`. From then on, another namespace's attached table with a list failed with `database has been invalidated`, in the front and in the SQL server. By the code, so does every file that such a process reads through that database.

**Promise.** A broken table delays no other, and a failure in the SQL server fails only the query that caused it.

**Cause.** DuckDB invalidates its database after any internal error, and `Sql.connectStreaming` and `connectShared` keep one for the life of the process (stores/iceberg parquet/Sql.java).

**Fix.** Those databases hold no data, so DuckDB is told not to invalidate them. To open a new one would still have failed the readers that were under way.

**Test.** `AttachedFieldsTest.aMapThatRepeatsAKeyFailsNoOtherFile`.

**Cost.** None.

**What is left.** A query that needs such a map still fails, although Parquet says that the last value counts. DuckDB fails while it scans, before any expression could mend the map, and SQL gives it attached files directly.
So the attachment would have to read every map to find such files, and send them through Java. That was not built. The script is `outside/56`.
