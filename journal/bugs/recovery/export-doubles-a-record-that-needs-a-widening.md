# The export doubled a record that waited for a widening

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/63.

**Found by** a second independent test of the operator's tools.

**How it showed.** The row was ingested from `missing`, and then published from the log as well.

**Cause.** A record that did not fit the restored schema counted as not in the log.

**Fix.** Its copies go to `other`.

**Test.** `LaterDefinitionsIT.aRecordThatWaitsForAWideningIsNotMissing`.

**Cost.** None.
