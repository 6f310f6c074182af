# An absent column gets another field's statistics in the front

Date: 2027-01-09. Area: queries. Status: fixed. Ids: engines/55.

Found by an independent test of the clients and connectors, at b23ec63d.

**How it showed.** A small table `(id, berth)` was attached to a table `(id, fee)` with `--absent fee`. Stock Spark counted 0 of the 3 rows under `fee IS NULL`, and gave the greatest berth as `max(fee)`. Before a7ea3229 the front answered 422.

**Promise.** A snapshot has every row once, and a table that cannot be shown correctly is refused.

**Cause.** `ExportedSource.export` drops absent columns from `allIds` unless the caller is Python, so `ServedManifest.served` keeps the owner's counts and bounds under that id (stores/iceberg).

**Fix.** Where ids mislead, the served manifest says nothing under the id of any renumbered column, absent ones included. What it hides is part of its copy's name, so no earlier copy is reused.

**Test.** `AttachedTableTest.anAbsentColumnGetsNoStatisticsOfAnUnreadField`.

**Cost.** None.
