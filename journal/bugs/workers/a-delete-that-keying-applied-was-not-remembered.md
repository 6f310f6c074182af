# A delete that `table upsert` applied was not remembered

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/31.

Found by an independent test of the fixes to keyed tables.

**How it showed.** A replay revived its row.

**Cause.** Keying a table wrote no graves.

**Fix.** It writes one for each such delete that has an order.

**Test.** `UpsertCommandIT.keyingATableAppliesTheDeletesThatItsLogHolds`.

**Cost.** None.
