# A confirmed large value could not be read

Date: 2027-01-07. Area: workers. Status: fixed. Ids: N212.

Bug N212. Found by an independent test of the clients.

**How it showed.** The library's `Ingester` confirmed a row with 16 MB of binary. Every query of that column then failed, and the mover stopped at that row for good.

**Cause.** The JSON library reads strings of 20 million characters at most by default, and writes any.

**Fix.** A longer value is refused before anything is written. A reader takes a longer one, up to a 64th of its heap, which frees rows that were stuck.
The first fix lifted the reader's limit altogether. An independent test of it then ended a shared pool with one very large value, again after each restart.

**Test.** `JsonRecordsTest.writesOnlyValuesThatEveryReaderTakes`.

**Cost.** The library refuses such values.
