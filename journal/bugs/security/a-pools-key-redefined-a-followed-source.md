# A pool's key redefined a followed source

Date: 2027-01-09. Area: security. Status: fixed. Ids: core/06.

Found by an independent test of the catalog, its upgrades and its guards.

**How it showed.** A principal with `pool` and without `alter` gave a followed source another location, and swapped two columns' fields.

**Cause.** `Permission` compared only the followed address.

**Fix.** From level 14 on, `Following` also demands the same location, the same Iceberg table and the same field for each column. The follower keeps the source's location.
A new kind of change was considered, but would have stopped the pools of the earlier release for no gain.

**Test.** `AccessTest.aPoolChangesNothingOfAFollowedSourceButItsSnapshot`.

**Cost.** It needs level 14. If the owner moves its table, the source keeps its location until somebody with `alter` attaches it again.
