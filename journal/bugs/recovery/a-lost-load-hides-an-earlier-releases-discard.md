# A lost load hides an earlier release's discard

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/59.

**Found** by reading [the fix](a-second-salvage-calls-equal-rows-other.md) that leaves it.

**How it shows.** In a table without a key, the rows that a discard below format level 16 gave up are `missing` again if the next salvage also gives up as many loaded rows. Ingesting the export doubles them.

**Cause.** The export compares by values only if it finds more rows than were lost. Loaded rows count as lost, and have no copy to be found.

**What failed.** Comparing by values whenever such a discard may have happened put equal rows that were really lost into `other`, which is worse.

**Test.** Formerly the script recovery/59.

## How it ended

[An inherited table's past is unknown](../../decisions/inherited-tables.md). The tests are in `DiscardedRowsIT`.
