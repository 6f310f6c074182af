# Verify reported a gap in a log that returned

Date: 2027-01-09. Area: queries. Status: fixed. Ids: core/30.

Found by an independent test of the core.

**How it showed.** A log's rows moved, and one was deleted. The log was detached, and returned under a new name. `verify` then failed for good on a sound table. 30b91500 does so too.

**Cause.** `ReturningLog` also copies the deaths below the new start to the new name. `Census` takes what lies between those and the start for lost rows.

**Fix.** The catalog's counts say where each lane was attached, and `verify` passes over what lies below. If an earlier log had the name, those positions are judged by the counts. So no log that was attached with a start needs `--from-first-row`.

**Test.** `DetachedSourcesIT.aLogThatReturnsUnderOtherNamesLeavesNoGap`.

**Cost.** None.
