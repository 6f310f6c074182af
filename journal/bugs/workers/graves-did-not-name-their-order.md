# Remembered deletes did not name their order

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/10, keyed/11, K7.

Found by an independent test of keyed tables.

**How it showed.** After `table upsert --off` and on again, a replay revived rows. On again without an order, every publisher failed with an index out of bounds.

**Cause.** Graves were kept or dropped by comparing the new order with the present one, and a plain table has none.

**Fix.** From level 14 on, a file of graves names its order's columns. It counts whenever the table has that order, and stays listed while it has none. Another order needs `--forget-deletes`. So does an older file of a plain table, whose order is unknown.

**Test.** `UpsertCommandIT.deletesAreRememberedWhileTheTableIsPlainOrHasNoOrder` and `anotherOrderForgetsTheDeletesOnlyWhenToldTo`.

**Cost.** None.
