# A purge does not name a salvaged row's record

Date: 2027-01-09. Area: recovery. Status: open. Ids: outside/97.

**Found by** an independent test of the operator's tools, at e5eb667c.

**How it shows.** A row's file is lost. A salvage's export brings the row back from its log, and it is later deleted. The purge succeeds and does not name the log, which still has the record. For a row that was never lost it says `out of reach`.

**Cause.** `LeftInLanes.searchLog` counts dead origins, and the ingested row has a new one. Nothing tells it of the records that a discard gave up.

**Test.** `harness/known-issues/outside/97-a-purge-does-not-name-a-salvaged-rows-record.py`.
