# Stock engines keep faults of their own behind the front

Date: 2027-01-09. Area: queries. Status: open. Ids: engines/05, engines/12, engines/15, K14, engines/16.

Found by independent tests of the engines.

**How it showed.** PyIceberg lets a null pass `NOT IN`, and fails on an empty result with an inner UUID. Polars panics on a filter of a date inside a struct. With default settings, Spark answers from its first cut.

**Cause.** Each does so on a plain Iceberg table too. The scripts show that. Spark, with a Hadoop catalog, went on counting 0 rows after another catalog had inserted one.

**What was tried.**

- **Planning PyIceberg's scans in the front.** `/v1/config` can turn on `rest-scan-planning-enabled`, and the front would then see each filter. A trial passed plans through PyIceberg 0.11.1's own code for such replies.
  That code drops the bounds, and a filtered Polars query then failed with an `AttributeError`. Worse, the request names no snapshot, so the files could be of another cut than the loaded schema. The setting holds for a whole catalog.
- **`NOT IN`** becomes Arrow's `~is_in`, which is true of a null whatever the file. A [refusal by value](../../runs/refusals-by-value.md) was built, and failed every scan of a table that has a null.
  Other files were tried on a plain table: nulls in a file of their own, a file without the column, and a partition whose value is null. All three rows passed.
- **Spark's cache.** A proxy put `cache-enabled=false` and `cache.expiration-interval-ms=0` in the defaults and overrides of `/v1/config`, in the reply's `config` and in the table's properties. Spark's second query still sent no request.
  `SparkCatalog` reads only its own options, and sends neither, so a refusal cannot tell a sound installation from this one.
- **Planning Spark's scans in the front.** With `scan-planning-mode=server` in the table's reply, a cached table does call the front for each scan, and names its snapshot.
  But two queries in a row sent the same two requests, byte for byte, as one `UNION ALL` of them. With a commit in between, the first case needs the new cut and the second the old one.
  So new files would tear a self-join, and a refusal would meet every query of a busy table.
- **Polars' panic** stayed with another name for the struct or its field in the file, another order, a further field, no metrics in the manifest, and no statistics in the file.
  It is avoided if Polars hands the scan to PyIceberg, which by its source a listed file that is not Parquet would make it do. But all of Polars' queries of that table would then meet PyIceberg's faults and refusals.
- **The empty result** is made from the schema alone, by `schema_to_pyarrow(...).empty_table()`. Only another type for the field would avoid it.

**Test.** The scripts of those ids in `harness/known-issues`. `NOT IN` and [Spark's cache](../../decisions/a-spark-that-caches.md) now stand under [the limits](../../../docs/known-issues.md#faults-of-other-projects), and 9929a886 has their scripts.

**Cost.** None.
