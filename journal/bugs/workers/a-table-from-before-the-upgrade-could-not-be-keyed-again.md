# A table from before the upgrade could not be keyed again

Date: 2027-01-09. Area: workers. Status: fixed. Ids: core/31.

Found by an independent test of the core.

**How it showed.** After `--off`, keying a table with graves of 30b91500 by the same order was refused unless it forgot its deletes.

**Cause.** Those files name no order, and the table no longer had it.

**Fix.** They are rewritten with their order before the table loses it.

**Test.** `UpgradedKeyedTableIT.theDeletesOutlastATimeWithoutTheirOrder`.

**Cost.** One more edit. A table that an earlier release made plain still needs `--forget-deletes`, since nothing has its order.
