# Stock Spark fails on a reserved name

Date: 2027-01-07. Area: queries. Status: open. Ids: N201, queries/75.

Bug N201. Found by an independent test of the queries. It is still open.

**How it showed.** Through the front, Spark 4.1.1 failed `SELECT *` on a table with a column `_file`, and said to rename the column. A filter on it failed with "multiple fields for name".
So it did for `_pos`, `_spec_id`, `_partition`, `_deleted` and `_row_id`. Queries of the other columns, and `max` and `count` of that one, were right. No query gave a wrong answer.

**Cause.** Iceberg's connector for Spark adds metadata columns of these names to every table, and refuses a scan that names a column of the table's own by one of them. It does so on a plain table that Spark wrote itself, and `validateMetadataColumnReferences` has no setting.

**Why it stays open.** The check runs in the engine, on the names in the schema. The front could only show the column under another name, or refuse the table. A request does not reliably say which engine
sent it, so either would hit every engine, and also the queries that work today. `fedcat schema rename-column` is the way on, and producers keep their key.

**Another case was tried.** A proxy showed the column as `_FILE`. Spark then answered `SELECT *`, `SELECT _file` and a filter on it rightly. But Flink, which minds the case, lost its column `_file`.
The requests of the two differed only in the compressions that they accept.

**Test.** `harness/known-issues/queries/75-stock-spark-fails-on-a-reserved-name.sh` is expected to fail. Its control is the rename.
