# Two million graves did not fit a heap of the advised size

Date: 2027-01-09. Area: stores. Status: fixed. Ids: keyed/27.

Found by an independent test of keyed tables.

**How it showed.** After a large `DELETE`, a publisher with 320 MB published nothing.

**Cause.** A file of graves was read whole, and no such read may take more than an eighth of the heap.

**Fix.** Graves are read and written as a stream. The guide counts remembered deletes among the keys.

**Test.** `GravesTest.theyAreReadOneAtATime`.

**Cost.** None.
