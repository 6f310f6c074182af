# Large records that did not compress ended every pool

Date: 2027-01-06. Area: workers. Status: fixed. Ids: E43.

Bug E43. Found by an independent test of the operator's tools.

**How it showed.** Two pools in a row, with heaps of 256 MB, ran out of memory on 700 random records of 600 kB. So did `fedcat sql`.

**Cause.** To checksum a Parquet file, its writer and its readers took a whole column chunk or page into the heap. The cache's quick writer
looked at its memory only every 16 rows, and each thread of a query held 2,048 rows.

**Fix.** A checksum covers at most 4 MiB. A longer one, which an earlier release wrote, is checked as a stream and then read in pieces. Pages are
streamed, the quick writer looks after each row, and a query's chunk ends at a number of bytes.

**Test.** `WorkerPoolIT.largeRecordsThatDoNotCompressEndNoPoolAndNoQuery`, `IcebergStoreTest.aColumnOfAnyLengthIsReadInPartsThatFitTheHeap` and `CheckedFileTest`.

**Cost.** The format is the same. A long part of an older file is read twice by those who copy it; not measured. Rows on their way into Parquet
still wait in DuckDB's memory, outside the heap.
