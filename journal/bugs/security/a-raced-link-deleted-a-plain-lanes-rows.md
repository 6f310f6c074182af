# A raced link had SQLite delete the rows of a lane with plain names

Date: 2027-01-06. Area: security. Status: fixed. Ids: C21.

Bug C21, the part that [its first fix](a-raced-link-deleted-another-lanes-rows.md) left.

**How it showed.** A tenant kept an empty `1.db` in its own lane and raced a link. SQLite deleted `1.db-wal` in another's lane, which a process without a list of locations had created.

**Cause.** A process with a list still let SQLite open a plain name, which other lanes have too.

**Fix.** It never does. Its first write copies the lane to a named database, through the walk that follows no link. A read changes nothing, since `backup check` may look at the stores of a catalog that still runs:
it reads a private copy for as long as the lane's files and SQLite's index header are the same. A reader that sees them change leaves a seal, so that the next writer of any kind renames the lane.

**Test.** `LaneDatabaseTest.sqliteIsNeverGivenAPlainNameWhereTenantsMayWrite` and `aReaderWithAListLeavesAPlainLaneAsItIsAndSeesEachWrite`.

**Cost.** Under a list, the first write to a plain lane copies it. Until then each reading process keeps a copy of it in its temporary directory. Not measured.
