# A busy owner stopped the trimming of a log

Date: 2027-01-09. Area: workers. Status: fixed. Ids: outside/30.

Found by an independent test of the core.

**How it showed.** A table followed an owner who committed every 3 s, and its bucket answered in 0.3 s. Its topic was not trimmed in three minutes, though the horizon had passed the moved rows.
The table was `healthy`, and nothing was logged. With a resting owner, the first round trimmed it.

**Cause.** Each followed snapshot gives the table a new schema id. `Collector.collect` passes over a log if that id has changed since its round began.

**Test.** `harness/known-issues/run outside/30`.
**Fix.** The collector passes over a log only if that source was relocated, attached again or restored meanwhile. It remembers what it has checked for as long as the mappings of the table's own stores stay.

**Test.** `CarefulCollectorIT.aLogIsTrimmedThoughTheSchemaChangesInEveryRound`.

**Cost.** None.
