# A store that had filled its disk was never collected

Date: 2027-01-06. Area: workers. Status: fixed. Ids: E11.

Bug E11. Found by an independent test of the stores, and by one of the rows.

**How it showed.** Ingests filled the disk of a log or of a SQLite lane. Every row then moved, but each round of the collector failed, and so did every ingest.

**Cause.** The collector writes before it deletes: a hold, a seal, a confirmation, or SQLite's write-ahead log.

**Fix.** Once a local disk has less than 1 GiB free, writers leave a `Reserve` of 512 KiB at their location, and with less than 1 MiB free they fail. The collector deletes the reserve of a full disk before its survey, and makes it again after its round.
SQLite refuses a write that its database would have no room to take over from the log. If a lane's collection finds no room, it is repeated in slices, with a checkpoint after each, and a slice that fails is halved.

**Test.** `FullLogIT`, `FullSqliteIT.aLaneThatHasFilledItsDiskIsCollectedAndThenTakesRowsAgain`. They mount a small disk, and are skipped where `unshare -rm` cannot.

**Cost.** Each write asks for the disk's free space. On a disk with less than 1 GiB free, SQLite has a smaller cache and checkpoints more often, and the last MiB takes no rows. Not measured.
A location that had neither a write nor a collector while its disk was getting full has no reserve. Only rows that have moved are freed.
