# Keying kept the older of two updated rows

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/89.

Found by an independent test of the fixes to keyed tables.

**How it showed.** A plain table has two rows of each of 1,500 keys in one Kafka partition, from two publishes. An `UPDATE` of another column touches all. `table upsert --drop-duplicates` without an order then keeps the older row of every key, and gives no warning.

**Cause.** Both are rows of one statement, so `Duplicates.of` ranks them by their new origins. Those follow the order in which `Statements` read the old rows, which is not that of their positions.

**Fix.** A statement on a plain table adds its new versions in the rank of the old ones, if two have one key. See `OldVersions`. What an earlier release's statement has mixed stays so, since nothing has the old origins.

**Test.** `KeyingAgainIT.anUpdateOfSeveralRowsOfAKeyKeepsTheirRanks`.

**Cost.** Such a statement hashes its rows' keys. If one repeats, it holds its rows twice for a moment.
