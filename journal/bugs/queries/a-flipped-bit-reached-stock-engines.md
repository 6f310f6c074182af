# A flipped bit reached stock engines, and running queries

Date: 2027-01-06. Area: queries. Status: fixed. Ids: B14.

Bug B14. Found by an independent test of the queries.

**How it showed.** After one flipped bit in a cached file, stock Spark read `Potterdam` for `Rotterdam` through the front. `fedcat sql` did the same if the bit flipped after its first row.

**Cause.** Only fedcat knew our checksums, and it checked them once, before DuckDB opened the file by itself. A front checked one cached file in ten seconds.

**Fix.** Every page that fedcat writes is now a Zstandard frame with a checksum, which each engine's decompressor verifies as it reads. DuckDB cannot be told to write those, so `FrameChecksums` adds them. Parquet's own CRCs would not do, since engines ignore them by default.
Queries and compactions check each file again after DuckDB has read it, which also covers headers, attached files and older files. A front checks up to 32 cached files or 32 MiB a second before it lists them.

A stock engine still verifies no footer and no page header, and no page of an attached file or of an earlier release's. Nothing that the front sends can make it.

**Test.** `FilesForStockEnginesTest.aReaderThatChecksNothingItselfFailsOnAFlippedBit`, `DamagedFilesIT.damageWhileAQueryRunsFailsIt`, `CacheIT.aCompleteCoverListsNoneOfSeveralFilesThatWereDamagedSinceTheLast`, and `StockEnginesLongIT` for Spark, Flink and Trino.

**Cost.** A writer decompresses and copies each file once more, a front writes Zstandard in place of Snappy, and a query checks its local files twice. A busy front reads up to 32 MiB a second of each table's cache. None of it was measured, and the figures in the guides are from before.
