# DuckDB's threads had no class loader

Date: 2027-01-07. Area: queries. Status: fixed. Ids: N213.

Bug N213. Found by an independent test of the queries.

**How it showed.** A query with a bare `LIMIT` on local files could print `Could not load 'org-xerial-snappy.properties'` with a `NullPointerException`.
On S3 the same cause failed such a query, which was mended earlier by making the store's client when the store is opened.

**Cause.** Under a bare `LIMIT`, the first manifest is read on one of DuckDB's native threads. Those have no context class loader, through which Snappy looks for its resources.

**Fix.** `SplitFunction` gives such a thread its own class loader before it lists or reads a split.

**Test.** `SplitFunctionTest.librariesFindTheirResourcesOnAThreadWithoutAClassLoader`.

**Cost.** None.
