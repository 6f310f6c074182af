# A flipped bit in a footer made a column read as nulls

Date: 2027-01-06. Area: queries. Status: fixed. Ids: B44.

Bug B44. Found by an independent test of the fix for [B14](a-flipped-bit-reached-stock-engines.md).

**How it showed.** After one bit had flipped in the id of an attached file's column, stock Spark read nulls for it through the front.

**Cause.** Parquet has no checksum for a footer, and a reader takes a field that it does not find to be null. The front looked at a footer at most once.

**Fix.** Before each reply the front checks footers in turn, up to 32 a second, so those of a small table are all checked each time. That includes fedcat's own files, which stock engines
misread alike. An attached footer is compared with its manifest when it is first seen, and then with its own first checksum. fedcat's own engines compare the ids with the second copy of the
schema that Iceberg's Java writers put in the footer.

**What no fix can cover.** A stock engine opens the file by itself after the reply, and verifies no footer. So it meets any damage that is newer than the last check. A checked copy
would have the same gap, since its footer is no better protected. And nothing says what the statistics in an attached footer were before a front first saw them.

**Test.** `AttachedTableTest.aFileWhoseFooterIsDamagedIsNotShownToStockEnginesUntilItIsRestored` and `aFieldIdThatDiffersFromTheFootersCopyOfTheSchemaFailsTheScan`.

**Cost.** One damaged footer closes its table to the front until it is restored. A front reads every attached footer at its first load, and keeps each file's path in memory. Not measured.
