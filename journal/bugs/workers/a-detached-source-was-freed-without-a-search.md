# A detached source was freed without a search for its rows

Date: 2027-01-06. Area: workers. Status: fixed. Ids: N103.

Bug N103, a gap in the fix of [A35](the-collector-freed-rows-that-a-mover-had-not-copied.md). Found by reading that fix, and then shown by a test.

**How it showed.** A faulty mover left a row out, and its log or row store was detached before a collector had run. The collector then let the only copy go.

**Cause.** The search needed the source's bounds, which only a cut had.

**Fix.** The catalog also says which positions a detached source had handed off, and the collector searches for those before it vacates the store.
It searches for a detached log's records at once, before a row store frees the versions that show a deletion. Rows that were given up with `--discard` are not looked for.

Sources that an earlier release detached have no such record, and needed [a further fix](a-source-without-recorded-bounds-was-freed-without-a-search.md).

**Test.** `BrokenStoresIT.aLogThatIsDetachedBeforeAnyCollectionKeepsWhatAMoverDidNotCopy`, `aRowStoreThatIsDetachedBeforeAnyCollectionKeepsWhatAMoverDidNotCopy` and `detachedSourcesKeepNothingIfAllWasCopiedOrDeleted`.

**Cost.** Snapshots and backups have a number for each lane of a departed row store. A retention's `shown` gains `start`, and `former_sources` gains `taken_from`.
A detached log has no mapping, so a record that fitted no schema and was handed off to nowhere just before needs a discard. A detached log that does not answer delays one round of each collector. Not measured.
