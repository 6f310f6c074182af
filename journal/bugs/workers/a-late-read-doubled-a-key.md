# A late read doubled a key

Date: 2027-01-09. Area: workers. Status: fixed. Ids: faults/42.

Found by an independent test of the catalog and its workers, at 30b91500.

**How it shows.** While a keyed table's publisher reads others' new rows from a bucket, one file fails and another is slow; after two more records the table has a key twice, for
good.

**Cause.** `LiveRows.readAll` is a parallel stream, which returns at the first failure while its other threads go on; they later put dead origins over newer ones in the `KeyIndex`,
which `grow` has kept. This was read from the code.

**Fix.** `LiveRows` waits for all its threads before it throws.

**Test.** `LiveRowsTest.noReadGoesOnAfterAnotherHasFailed`.

**Cost.** None.
