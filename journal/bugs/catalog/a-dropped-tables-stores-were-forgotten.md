# A dropped table's stores were forgotten

Date: 2027-01-09. Area: catalog. Status: fixed. Ids: suspects/24, K41.

**Found by** the project's own list of known issues.

**How it showed.** No collector ran for eight days after a drop. The catalog had forgotten the table's stores by then, so none ever freed them.

**Cause.** A departed source expired by its age alone.

**Fix.** From format level 15 on, it expires only once it has been freed or given up. A collector also reports a local store as freed that has a marker, but had nothing to free.

**Test.** `HorizonTest.aDroppedTablesSourcesAreListedFromWhenTheHorizonPassesUntilTheyAreFreedAndAWeekOld`.

**Cost.** A source that no collector reports stays in its namespace's budget, until `table detach --discard` or the limit of 100,000.
