# The first use of S3 failed on another library's thread

Date: 2027-01-06. Area: stores. Status: fixed. Ids: E2.

Bug E2. Found by independent tests of the queries and the engines.

**How it showed.** `SELECT * … LIMIT 10` failed at random with `Cannot create org.apache.iceberg.aws…`, and so did the first query of a table in the Spark and Trino plugins.

**Cause.** A FileIO makes its client at its first use, and Iceberg finds classes through the thread's loader. Threads of DuckDB and of the common pool have none that knows them.

**Fix.** `IcebergProvider` loads the FileIO and makes its client at once, under fedcat's own loader.

**Test.** `S3LongIT.theFirstUseMayBeOnAThreadThatDoesNotKnowIceberg`.

**Cost.** Opening a store on S3 makes its client, even if it is never read.
