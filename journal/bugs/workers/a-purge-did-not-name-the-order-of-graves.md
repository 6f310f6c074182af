# A purge did not say that remembered deletes keep their order

Date: 2027-01-09. Area: workers. Status: open. Ids: leads/11, leads/85.

**Found by** an independent test of earlier leads.

**How it showed.** A deleted row's value in the order column stayed in a file of graves. The report named only hashes of keys.

**Cause.** A grave needs its order to refuse a replay.

**Fix.** The report and the guide name it. The value is not erased, since a replay would then bring the row back.

**Test.** `harness/known-issues/leads/85-a-grave-keeps-a-purged-rows-order.py`.

**Cost.** None.
