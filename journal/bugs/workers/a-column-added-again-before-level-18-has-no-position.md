# A column that was added again before level 18 has no position

Date: 2027-01-10. Area: workers. Status: open. Ids: keyed/92.

Found by [a check of inherited tables and positions](../../runs/inherited-tables-and-the-changed-tests.md).

**How it showed.** 9929a886 added a Debezium column again, and kept a replay's former values out of it. After the upgrade, the same replay showed them.

**Cause.** That release's guard, `AddedColumns`, gave way to positions, and such a column has none.

**Fix.** Only in part. `cluster upgrade` names each Debezium column without a position that lies behind a gap in the ids. It cannot wait for the position, which needs level 18.
A replay between the workers' upgrade and the remap still shows the former values, and the remap mends no row that has moved.

**Test.** `InheritedTablesIT.aDebeziumColumnBehindADroppedOneIsNamedUntilItHasAPosition`, and the script of keyed/92 for the rest.
