# A discard while a log is detached is forgotten once it returns

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: leads/97, leads/45.

**Found by** an independent test of a200207c, at e5eb667c.

**How it shows.** A table without a key loses files. Their rows are exported, ingested, and discarded while the log that they came by is detached. The log is attached again. After the next salvage the export has those rows in `missing` again, and ingesting it doubles them.

**Cause.** By reading: a discard's note has the identities of the table's present logs only, and `DiscardedRows.contains` passes over a note that does not name the origin's log.

**Fix.** The note also names the identities of the logs that the table has had. One that e5eb667c wrote while a log was detached still lacks it.

**Test.** `DiscardedRowsIT.aDiscardWhileTheLogIsDetachedCountsOnceItIsBack`.

**Open** as `leads/45`: the note that e5eb667c wrote. No fix has been tried.

## How it ended

[An inherited table's past is unknown](../../decisions/inherited-tables.md). The tests are in `DiscardedRowsIT`.
