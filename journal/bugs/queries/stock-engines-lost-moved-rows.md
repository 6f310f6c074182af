# Stock engines lost rows once they had moved

Date: 2027-01-06. Area: queries. Status: fixed. Ids: B7.

Bug B7. Found by independent tests of the engines and the queries.

**How it showed.** Through the front, a filter that counted 100 rows in the log counted 0 after the hand-off: in Trino after a widening, in Flink under `price = 12.5`, and in Spark
under a range of UUIDs or `= 0` on `-0.0`. Trino also lost rows of an attached int field under a long column.

**Cause.** DuckDB writes a Bloom filter and a dictionary for columns whose values repeat. Trino asks the filter with the wider type, Flink with another scale, and Iceberg's
reader orders UUIDs as signed numbers and tells -0.0 from 0.0.

**Fix.** New files have no Bloom filters. Their UUID, float and double columns have no bounds, and claim plain pages, so that no reader judges them by their dictionary.
For files that exist already, the front reads each footer once (`Misreadings`), and refuses the table if an engine would lose rows. `fedcat folder --rewrite` then writes
fedcat's own files again. An attached table that is refused must be read through the plugins.

Two cases were fixed later: [`-0.0` in an attached file](spark-skipped-an-attached-negative-zero.md), and [in Flink](flink-lost-negative-zero.md).

**Test.** `MisreadingsTest`, `harness/upgrade/run` for the files of the last release, and `AttachedTableTest.aNarrowerFieldWithBloomFiltersIsNotShownToStockEngines`.

**Cost.** No engine skips row groups by a Bloom filter or by the bounds of a double. A front's first load of a table with a decimal, UUID, float or double column reads
the footer of every file. Neither was measured.
