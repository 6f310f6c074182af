# A followed table repeated rows of the log

Date: 2027-01-09. Area: stores. Status: open. Ids: K16, outside/70, outside/32.

Found by an earlier check of the promises.

**How it showed.** A lake was fed from the same topic as the table that followed it, and each row showed twice.

**Cause.** Only the first attachment compared keys.

**Fix.** The follower compares the keys of each snapshot's new files with the other sources, within those files' bounds, and keeps the last snapshot if any is shared. That mends a lake that lags its topic.

For a row that comes after the lake's, ingests and publishers look each new row up in the attached files whose bounds admit it. Keys need not be unique, and a later event under an old key is ordinary, so a row is the same only if all the values agree that the lake has.
An ingest refuses it. A publisher treats it as a bad record: it sets it aside if the log says so, and otherwise publishes nothing and says why. Without a key, equal rows may be meant, and nothing is compared.

**Test.** `AttachedTableIT.aFollowerTakesNoSnapshotThatRepeatsARowOfTheLog` and `aRowOfTheAttachedTableDoesNotEnterAgain`.

**Cost.** Each snapshot reads the other sources' keys within the new files' bounds. A publisher of such a table reads and decodes every record once more, and hashes each file that may have one, which takes 8 bytes a row. Neither was timed.
A table that an earlier release attached without `--follow` is not compared until it is attached again, since nothing says whether that had `--no-check`.

**Still open,** as `outside/32`. A load and an `INSERT` compare nothing. Nor does a writer that cannot read the lake, which says so: otherwise an expired snapshot, or a producer without the lake's credentials, would stop all new rows.
By reading the code, a row also passes if it is appended and published between an attachment's comparison and its commit.
