# A forged manifest or footer could fill the heap

Date: 2027-01-07. Area: queries. Status: open. Ids: N146, queries/74.

Bug N146. Found by reading the fix of [N145](a-tenants-metadata-file-ended-the-pool-and-the-front.md), and then shown by a test.

**How it showed.** A reader with a heap of 64 MiB ran out of it on a manifest of a few bytes whose header gave a false length, and on a small one with 80,000 long paths.
So it did on Parquet files with a long footer, a false count of columns, or a false length of the tail in the file's name. Lists within lists overflowed its stack.

**Cause.** Avro and Thrift allocate whatever size they find, and a few stored bytes can stand for many objects.

**Fix.** Each file gets a `HeapBudget` of a quarter of the heap. `BoundedAvroIO` reads a manifest or a list of manifests whole, walks it without building anything, and hands Iceberg those same bytes.
`BoundedThrift` counts what a footer or a page header allocates. The same budget bounds a tail, a foreign page, the cache's index and the pages that the cache's own reader decodes.
A file that is too large fails its own table, with advice. It does not count as missing, so no salvage gives up its rows. A length that the file does not have counts as damage, as before.

**Test.** `ForgedFilesTest`, for manifests, lists, footers and tails. The limits on pages and on the index have no test of their own.

**Cost.** Each manifest is decompressed and walked once more, and is read whole also where only its header is needed; not measured. A sound file that is too large needs a larger heap.
By the estimate, 2 GiB allow about a million files in one manifest, or 6 million counts and bounds where a front or a folder keeps those. Avro's `xz` codec, which Iceberg does not offer, is refused.

**Several files.** The budget is each file's own, so eight manifests of 25 MB ended a front of 128 MiB. `HeapRoom` looks at the heap each time that the process has decoded a 64th of it in entries.
If over 85% is used, and over 75% after a collection, that read fails. A limit on the files of a table would have refused the large histories that queries skip through.
The test is `ForgedFilesTest.manifestsThatFillTheHeapOnlyTogetherAreRefused`. In a process that is so full, a sound table's read can fail too.

Every `HeapBudget` now also looks at the heap for each 64th of it that its file takes, before it allocates. That covers footers, tails and pages. Near the limit, a thread first waits 50 ms for what others were allowed.
The test is `footersThatFillTheHeapOnlyTogetherAreRefused`, on one thread.

**Still open.** By reading the code: what the front builds from manifests that just pass is not counted. DuckDB's own memory is outside the heap.
