# A pool kept deletes that were forgotten

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/53.

Found by an independent test of the core.

**How it showed.** After `table upsert --forget-deletes` and a statement's delete, a running pool dropped a forgotten key's new row as outdated.

**Cause.** Its index dropped its graves only if it had over twice as many as the cut listed.

**Fix.** It reads them again after every change of the definition.

**Test.** `KeyHistoriesIT.aRunningPublisherForgetsTheDeletesThatItsTableHas`.

**Cost.** That reading.
