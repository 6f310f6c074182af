# A purge never ends after an insert over a row

Date: 2027-01-09. Area: workers. Status: open. Ids: keyed/74.

Found by an independent test of the fix for `keyed/46`.

**How it shows.** A partition's last Debezium transaction inserts a key that the table already has, and its key is not deferrable. That follows a `TRUNCATE` that the connector skipped, or an `INSERT` in fedcat that the source repeats.
`purge --wait` is then stuck until that partition has a later transaction. The other dead rows of the same file stay too. `e5eb667c` erased them.

**Cause.** `DoubledKeys.inserted` displaces any row that an insert replaces, and `DisplacedRows.finish` holds it. Since `aa6b2413`, a purge passes over its file.

**Test.** `harness/known-issues/keyed/74-*`.
