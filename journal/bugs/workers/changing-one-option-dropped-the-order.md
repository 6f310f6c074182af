# Changing one option of a keyed table dropped its order

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/21.

Found by an independent test of keyed tables.

**How it showed.** After `table upsert --remember-deletes N`, a replay replaced a newer row and revived a deleted one.

**Cause.** Each option that was not given went back to its default, and the graves went with the order.

**Fix.** An option that is not given stays. `--no-order` and `--no-debezium` take one away.

**Test.** `UpsertCommandIT.anOptionThatIsNotGivenStays`.

**Cost.** None.
