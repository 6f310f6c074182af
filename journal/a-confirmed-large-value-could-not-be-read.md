# A confirmed large value could not be read

Bug N212. Found by an independent test of the clients.

**How it showed.** The library's `Ingester` confirmed a row with 16 MB of binary. Every query of that column then failed, and the mover stopped at that row for good.

**Cause.** The JSON library reads strings of 20 million characters at most by default, and writes any.

**Fix.** Records are read with no such limit, since the log bounds their size. That also frees the rows that were stuck.

**Test.** `JsonRecordsTest.readsAValueOfAnyLengthThatALogTakes`.

**Cost.** A reader needs a few times such a value's size in its heap.
