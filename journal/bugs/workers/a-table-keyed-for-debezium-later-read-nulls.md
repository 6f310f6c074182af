# A table that was keyed for Debezium later read nulls

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/50.

Found by an independent test of keyed tables.

**How it showed.** After `table upsert --debezium`, each change left its row's unmapped columns null.

**Cause.** They kept the fields of a plain table, and were not read from `after`.

**Fix.** A change of format first remaps the columns that lie in their default places.

**Test.** `UpsertCommandIT.aTableThatIsKeyedForDebeziumLaterReadsItsEnvelopes`.

**Cost.** None.
