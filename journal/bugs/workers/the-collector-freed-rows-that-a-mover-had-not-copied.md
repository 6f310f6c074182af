# The collector freed rows that a mover had not copied

Date: 2027-01-06. Area: workers. Status: fixed. Ids: A35.

Bug A35. Found by an independent review of the documents, and then shown by a script.

**How it showed.** Somebody's own mover handed off 100 records with a file that had 60. The collector trimmed the only copy of the other 40.

**Cause.** Nothing looked at what a hand-off had copied.

**Fix.** Before it frees a source, the collector looks for the origin of each row that has left it, in the table's files and row stores. A row that was deleted there still counts, since its version stays until the
same collector frees it. The search begins with the newest files and positions, and ends when all are found. If one is missing, a log gets a keep mark and a row store keeps a copy, until a discard.
A note beside the log says how far the search has come.

An independent test of this fix found five faults in it, which are mended and have tests in the same class. The rows of any former log passed for copies; now only those of a log with the
same identity do. A hole that an operator had handed off stopped the collector; now it is kept until a discard. A row that had been deleted counted as missing if its row store had been detached, or its log attached again.
And the hold of a dropped table of the same name counted as proof of a search.

**What is left.** Queries lack the rows until they are ingested again, and doubled rows are not looked for. [Wrong values](a-collector-freed-the-right-copy-of-altered-rows.md) came later. [No check of the catalog can prevent that](../../decisions/a-mover-that-lies-about-its-files.md).

**Test.** `BrokenStoresIT.recordsThatAMoverDidNotCopyAreKeptUntilADiscard`, `aRowStoreKeepsACopyOfTheRowsThatAMoverDidNotCopy` and `rowsThatWereDeletedOrHaveMovedOnAreNotTakenForUncopied`.

**Cost.** The collector reads the origins of all that moves, and a topic's records once more, to tell them from markers. If a row is missing, it reads the origins of the whole table once. Not measured.
A sound record that an operator hands off to nowhere now also needs a discard. A row store has no note, so a collector that starts after a discard, and before those rows were freed, keeps them once more.
