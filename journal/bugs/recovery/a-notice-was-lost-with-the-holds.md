# `backup check` passed a reused key whose notice was lost with the holds

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/19, K20.

**Found by** an independent test of the operator's tools.

**How it showed.** The restored column showed another column's values.

**Cause.** A board without notices was taken for a sound one.

**Fix.** The notice also goes to the file store. And if the table's hold is gone, later records that no ingest wrote fail the check, as for a backup without notices.

**Test.** `LaterDefinitionsIT.aKeyThatWasUsedAgainFailsTheCheckThoughTheHoldsWereLost`.

**Cost.** None.
