# An export called a row missing that a record had deleted

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: keyed/12.

Found by an independent test of keyed tables.

**How it showed.** A data file was lost, and a producer deleted one of its keys. Salvage, export and ingest brought that row back.

**Cause.** The delete found no row, so no origin died.

**Fix.** The export reads the deletes that the log holds. A row that one of them may follow goes to `other`.

**Test.** `KeyedTableIT.aRowThatWasDeletedAfterASalvageGaveItUpIsNotMissing`.

**Cost.** The export of a keyed table reads its log once more, and holds the deleted keys in the heap.
