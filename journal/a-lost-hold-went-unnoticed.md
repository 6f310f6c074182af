# A collector trimmed the rows of a table whose hold was lost

Bugs A33 and N53. A33 was found by an independent test of the stores, and N53 by an independent review.

**How it showed.** The holds' topic was deleted, and a table of another catalog made it again. Its collector trimmed the 100 rows that the first table showed (A33).
Within one catalog, the same happened to a table that had joined the log but published nothing yet, and to a pinned cut of a log that had been detached (N53).

**Cause.** Holds that are lost leave no trace. The catalog's list of a log's readers has only its own tables, and only those that show the log now.

**Fix.** Each table also enters a roster, in a second topic or directory, before it posts a hold, and leaves it after its hold has ended. Nothing is trimmed while a table on the roster has no hold.

**What is left.** If both boards are lost at once, or Kafka is put back to a time before a table joined, Kafka is exactly as if that table had never come, and a catalog knows nothing of another.
No collector can tell those two cases apart, so only the catalog's own list protects then. Nor would it help if a catalog remembered that a log had a roster: the one that trims may have met the log only after the loss.
A local log could say in its identity that it has had holds, since that cannot be lost unnoticed. That has not been tried, and a topic has no such place.

**Test.** `LogStoreContract.nothingIsTrimmedWhileATableOfAnotherCatalogHasLostItsHold`, and the two tests of `BrokenStoresIT` that end in `KeepsItsRecordsWhenItsHoldIsLost`.

**Cost.** One more topic for each log, and a few more reads in each collection; not measured. Credentials without a right to that topic go on without its protection. A table of an earlier release enters at its next publisher's start or collection.
