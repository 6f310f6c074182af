# A secured pool could not add a lane

Date: 2027-01-06. Area: workers. Status: fixed. Ids: B6.

Bug B6. Found by an independent test of security.

**How it showed.** A log gained a partition. With the documented grant of `write`, the pool could not add its lane, and queries showed half of the rows without an error.

**Cause.** Adding lanes needed `alter`, which also drops tables.

**Fix.** `write` may add lanes to a log. A row store's lanes still need `alter`.

**Test.** `AccessTest.aWriterMayAddLanesToALogButNotToARowStore`.

**Cost.** A writer can enlarge its table's definition, within the limit on lanes.
