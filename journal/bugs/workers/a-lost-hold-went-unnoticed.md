# A collector trimmed the rows of a table whose hold was lost

Date: 2027-01-06. Area: workers. Status: fixed. Ids: A33.

Bugs A33 and N53. A33 was found by an independent test of the stores, and N53 by an independent review.

**How it showed.** The holds' topic was deleted, and a table of another catalog made it again. Its collector trimmed the 100 rows that the first table showed (A33).
Within one catalog, the same happened to a table that had joined the log but published nothing yet, and to a pinned cut of a log that had been detached (N53).

**Cause.** Holds that are lost leave no trace. The catalog's list of a log's readers has only its own tables, and only those that show the log now.

**Fix.** Each table also enters a roster, in a second topic or directory, before it posts a hold, and leaves it after its hold has ended. Nothing is trimmed while a table on the roster has no hold.

That left the loss of both boards at once. Two things outlive it, and both are now asked before a hold is posted.

- **The table's own catalog.** A table that has published has had a hold. If neither board remembers it, they were lost or have gone back. The roster keeps a note of each table that leaves, so that a
  worker that was frozen while its table was dropped, or a restored table, raises no false alarm.
- **A local log's identity.** It is created with an empty file that says that the log has never been held, and the first hold deletes that. A log that has an identity, no such file and blank boards has lost them.
  So even a new table notices, and losing that file too errs on the safe side.

Whoever notices posts a keep mark, which stops every catalog's collector until an operator has run all publishers and discards it.

**What was left** until [trimming needed a permit](../../decisions/trimming-needs-a-permit.md). A collector trims another catalog's rows if the boards have forgotten that table, and no table that they have forgotten runs a worker first. That takes one of these:
both of Kafka's topics are lost, and a new table is the first to trim; a log is put back, with its boards, to a time before that table joined; or a local log also loses its identity.
For boards that are lost one after the other, see [N220](a-new-roster-forgot-the-other-tables.md), and [N221 and N222](new-holds-forgot-the-missing-tables.md).

No collector can tell then. Take a second history, in which the forgotten table never joined. The collector's catalog is the same in both, since catalogs do not talk, and so is the log with its boards. In the second
it must trim, so it trims in the first. Only a further witness would tell them apart. None survives a copy that is put back, and for the lost topics Kafka has no good one:

| Witness | Why not |
|---|---|
| A setting of the log's topic | Brokers refuse settings that they do not know. |
| A record in the log's topic | Other consumers would read it, a trim would delete it, and a publisher needs no right to write there. |
| A group's offsets, or a transactional id | Both expire, by default after a week. They are also topics, and are lost with the same brokers. |
| A third topic | Whatever deletes or loses two topics of fedcat's takes the third. |

**Test.** `LogStoreContract.nothingIsTrimmedWhileATableOfAnotherCatalogHasLostItsHold`, and the two tests of `BrokenStoresIT` that end in `KeepsItsRecordsWhenItsHoldIsLost`.
For both boards: `BrokenStoresIT.aTableKeepsItsRecordsWhenTheHoldsAndTheRosterAreBothLost`, and in the contract `aTableThatBothBoardsHaveForgottenStopsAllTrimmingUntilADiscard` and `aHoldThatHasEndedIsNotTakenForALostOne`.

**Cost.** One more topic for each log, and a few more reads in each collection; not measured. Credentials without a right to that topic go on without its protection. A table of an earlier release enters at its next publisher's start or collection.
The roster keeps one small note for each table name that has ever left. After a loss of both boards, trimming needs a discard. So it does, once, on a local log that was made by an earlier release and has no hold left.
