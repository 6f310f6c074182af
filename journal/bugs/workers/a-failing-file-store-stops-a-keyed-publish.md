# A failing file store stops a keyed publish

Date: 2027-01-09. Area: workers. Status: open. Ids: suspects/63.

Found by an independent check of the promises, in which a pool's writes to S3 hung.

**How it shows.** [The promises](../../../docs/promises.md#busy-logs) say that a file store that fails or hangs stops no publish, and name no exception.
A keyed table publishes nothing while its file store fails. When S3 took 1 s for each request, it published every 20 to 30 s, and a plain table beside it was not delayed. No row is lost or wrong.

**Cause.** A keyed publish is also an edit: it reads the table's dead files and keys from the file store, and writes a dead file there. By reading the code, a log that sets a bad record aside needs that store too.

**No fix can keep both promises.** By 13.7, the commit that publishes a record must kill its key's row. Only the file store knows which row that is, once the log is trimmed and the publisher has restarted.
Listing dead rows in the catalog would not change that. So the table waits, and loses nothing.

**Test.** `harness/known-issues/suspects/63-*`.
