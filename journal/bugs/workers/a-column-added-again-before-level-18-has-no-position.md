# A column that was added again before level 18 has no position

Date: 2027-01-10. Area: workers. Status: fixed. Ids: keyed/92.

Found by [a check of inherited tables and positions](../../runs/inherited-tables-and-the-changed-tests.md).

**How it showed.** 9929a886 added a Debezium column again, and kept a replay's former values out of it. After the upgrade, the same replay showed them.

**Cause.** That release's guard, `AddedColumns`, gave way to positions, and such a column has none.

**Fix.** `UnplacedColumns` finds each added Debezium column without a position that lies behind a gap in the ids, or behind a remapped column. `cluster upgrade` names them, and at first that was all.
Now `FormerValues` stops a lane at the first value for one. Below level 18 no position can be given, so there only a record that may be a replay stops, which is what 9929a886 guarded against.
From level 18 on the catalog gives the position 0 to a column that only a later alter makes look so, or every `drop-column` would stop its table.

**Cost.** A column that was added after an unrelated drop waits too, for one command.

**Test.** `InheritedColumnsIT`, and `InheritedTablesIT.aDebeziumColumnBehindADroppedOneIsNamedUntilItHasAPosition`.
