# An overlap between two traces doubles rows

Date: 2027-01-09. Area: workers. Status: fixed. Ids: inputs/78.

Found while mending [a reordered ingest](a-reordered-ingest-doubled-its-rows.md).

**How it shows.** An ingest without `--id` fails after 50,000 rows. Another input has only a hundred of those, and writes them again.

**Cause.** A note has hashes of at most 512 rows, and these lie between two of them.

**Attempts.** A small file of the failed ingest's own directory is refused by its path, as `RepeatedInputsIT.aSmallFileOfADirectoryWhoseIngestFailedIsRefused` shows. That does not reach rows that were copied elsewhere.
To know every row, and not refuse inputs of millions by chance, takes about six bytes a row. That is 300 KB through Raft for each batch, and a table need not have a file store for them. It was not built.

**Fix.** The table has those rows already. An unnamed ingest notes the origins that each batch got, and another input is compared with all the rows of those origins, wherever they have moved.
The origins have a note of their own, which changes in the same commits, so earlier releases can still read the ingest's. If one of those has set that, or a restore has lost it, all later rows of the source count.
The traces are still written. At first they were not, and an independent test found that 59b5f621 then doubled rows.
It also found that a widened float hid the rows. So a double that was widened since is compared only as far as a float goes.

**Test.** `RepeatedInputsIT.anyOneRowOfAFailedIngestIsRefusedAndNoOtherWritersRowIs` and `aRowOfAFailedIngestIsKnownAfterItsFloatWasWidened`.

**Cost.** While an unnamed ingest is unfinished, each other one first reads its rows, and all of the table's row stores. It is refused if it cannot, or if its heap has less than 64 bytes for each. `--id` spares both.
A row that was since corrected in place or purged is known only if it is among the note's traces. That was [mended in part](a-corrected-row-of-a-failed-ingest-was-doubled.md). An earlier release that finishes such an ingest leaves the note of origins behind.
