# A former reader stopped the trimming of another tenant's log

Date: 2027-01-07. Area: security. Status: fixed. Ids: C24.

Bug C24. Found by an independent test with a tenant's key. It is fixed for a collector that serves all tenants, as a cluster's pool does.

**How it showed.** A tenant who could read a table for a moment copied its log's identity into a table of its own, and published one position there. The log was never trimmed again.

**Cause.** A collector [waits for the hold](../stores/a-restore-of-kafka-forgot-a-hold.md) of each table that has published from a log with the same identity. The catalog believes any table about that.

**Fix.** When a trim is held up, the collector looks those tables up. It passes over one if its list of locations gives that table places, but neither the log's location nor another that may lead to the same log.
Comparing the two locations would not do, since the tenant can copy that too. A table that the list does allow there could as well take a real hold.

**What is left.** A collector that may not read the other table, or whose list has no entry for it, still waits. For that collector the false table is exactly like a true one of another pool whose hold was lost
when Kafka went back: all that a true one has told the catalog, any reader has seen. So it keeps the records, and says how to go on. An operator can run a collector that sees all, or drop the false table.

**Test.** `BrokenStoresIT.aTableThatHasNoWayToALogDoesNotStopItsTrimming`, and the finder's script.

**Cost.** Under a list of locations, the collector of a shared log reads its boards once more in each round, and lists all tables while a trim is held up; not measured.
If two pools have different lists, and one may read and has a place for a table that only the other allows on a shared log, then only the holds and the roster protect that table from the first.
