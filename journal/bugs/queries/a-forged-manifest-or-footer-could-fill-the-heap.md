# A forged manifest or footer could fill the heap

Date: 2027-01-07. Area: queries. Status: open. Ids: N146.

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

**Still open.** The budget is each file's own, so several manifests that each fit can together fill the heap: eight of 25 MB end a front of 128 MiB. Large files that are decoded at the same time add up too.
A sound table with enough files does the same, since the front, the collector and the checks each keep something of every file for as long as they need it. A limit on the files of a table would
refuse the large histories that queries skip through today. A fix needs each of those to account for what it keeps, or a process for each tenant, and neither was built. DuckDB's own memory is outside the heap, and outside this budget.
