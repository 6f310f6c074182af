# A remapped order outdated every later change

Date: 2027-01-10. Area: workers. Status: fixed.

**How it showed.** Read from the code. A table that is ordered by `source.ts_ms` stops at PostgreSQL's records, and asks for `source.lsn`. Once its rows had moved, the catalog let the order's column be remapped to that.
The rows kept their times, which lie far above any lsn. So each later update or delete of them would count as a replay.

**Cause.** The rule for remapping an order looked only at the rows that the log shows.

**Fix.** From level 18 on, the order of a Debezium table that has had an edit cannot be remapped to another field of `source`. The refusal names the new column that it needs.

**Test.** `DoubtsIT.aFilledTableTakesThatOrderOnlyInANewColumn`.
