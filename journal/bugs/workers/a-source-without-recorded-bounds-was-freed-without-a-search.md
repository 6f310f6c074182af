# A source without recorded bounds was freed without a search

Date: 2027-01-07. Area: workers. Status: fixed. Ids: N133.

Bug N133, what was left of [N103](a-detached-source-was-freed-without-a-search.md). Found by reading that fix, and then shown by tests.

**How it showed.** A faulty mover left a row out, and the collector let its only copy go. The source had been detached by an earlier release, or was a log that had since been attached again beyond its end.

**Cause.** The search went by the positions that the catalog had recorded, and skipped a source that had none.

**Fix.** The stores say it instead. A row store is empty when it is detached, so all of its rows are looked for. A log is searched from the table's hold on. Without a hold it has been let go already.

**Test.** `CopyCheckIT` and `BrokenStoresIT.aLogIsSearchedAlsoIfNothingSaysAnyMoreWhereItWasAttached`. Neither runs an earlier release.

**Cost.** Rows that such a row store had staged but never saved need a discard. So do the records that such a log has below the start at which it was attached, if no collector had ever moved its hold.
