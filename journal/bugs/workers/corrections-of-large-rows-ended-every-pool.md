# A file of corrections to large rows ended every pool

Date: 2027-01-06. Area: workers. Status: fixed. Ids: E41.

Bug E41. Found by an independent test of the operator's tools.

**How it showed.** A file of 150 kB corrected 3,000 rows of 100 kB. A pool with a heap of 256 MB ended, and so did its successor, since the file stayed.

**Cause.** The corrector held every whole row until it staged them, and the staging made several copies. It also read any file whole.

**Fix.** The corrector looks up only keys, and stages only the new values (`Revision.Update`). The store reads and writes the rows a page at a time,
in the one transaction, and keeps no row when it reads them back. An inbox rejects a file of over an eighth of the heap, and large files
take turns in that room.

**Test.** `WorkerPoolIT.largeRowsAndWideTablesEndNoPool` and `RowStoreContract.anUpdateChangesOnlyTheValuesThatItNames`.

**Cost.** Each corrected row is read once more; not measured. A very large file must be split, or needs a larger heap.
