# An attached timestamp of infinity becomes null

Date: 2027-01-09. Area: queries. Status: fixed. Ids: engines/58.

Found by an independent test of the clients and connectors, at b23ec63d.

**How it showed.** An attached row had the greatest timestamp, and a double of 0, for which the front copies the file since a7ea3229. PyIceberg read null through the front, and the value from the owner. `fedcat sql` read null too if the query had a nested column.

**Promise.** Every reader is shown the owner's snapshot, and other writers' values are converted or refused.

**Cause.** `Sql.asStored` reads a timestamp by DuckDB's `epoch_us`, which is null for infinity (stores/iceberg parquet/Sql.java).

**Fix.** The two extremes keep their bits on the way out of DuckDB and back into it.

**Test.** `AttachedFieldsTest.theGreatestTimestampIsNotNull`.

**Cost.** Two comparisons for each timestamp that passes through Java.
