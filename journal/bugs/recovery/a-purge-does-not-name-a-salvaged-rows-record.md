# A purge does not name a salvaged row's record

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: outside/97.

**Found by** an independent test of the operator's tools, at e5eb667c.

**How it showed.** A row's file is lost. A salvage's export brings the row back from its log, and it is later deleted. The purge succeeds and does not name the log, which still has the record. For a row that was never lost it says `out of reach`.

**Cause.** `LeftInLanes.searchLog` counts dead origins, and the ingested row has a new one. Nothing tells it of the records that a discard gave up.

**Fix.** If the table was restored or salvaged, the purge names each log that still has records which have moved on. Nothing links a row that was ingested again to its first record, so it cannot say whether the log has this one.

**Test.** `PurgeIT.itNamesALogThatHasTheFirstRecordOfASalvagedRow`.

**Cost.** One more request in each round, and a line that is sometimes needless.
