# A replay undid an update that lowered the order

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/15.

Found by an independent test of keyed tables.

**How it showed.** A statement mended a date in 2072 that ordered the table. The repeated record then replaced the mended row.

**Cause.** Only a key that lost its row got a grave.

**Fix.** From level 14 on, a lowered order leaves one too. See [the decision](../../decisions/which-change-of-a-key-wins.md).

**Test.** `KeyHistoriesIT.everyShortHistoryEndsAsPromisedAndNoReplayChangesIt`.

**Cost.** The key's records below the old order are set aside until `--forget-deletes`.
