# A damaged file that its owner has removed fails its group for good

Date: 2027-01-09. Area: stores. Status: fixed. Ids: outside/96.

**Found by** an independent test of a followed table of 5,000 files, at e5eb667c. 59b5f621, which has no checksums, reads the table.

**How it shows.** A file of a followed table is damaged, and its owner deletes or replaces it. The follower takes that snapshot, which is sound. Queries still fail, and now call a sound file damaged, until the table is attached again.

**Cause.** `SnapshotSums.changedSince` subtracts the checksum that the removed file has now, and not the one that it had. The sum of its group then fits no files. In a table of 2,048 files, most have another in their group.

**Why groups could not mend it.** One sum cannot say which file of its group has changed. A change of the same amount in the file that stays gives the same numbers, and to take the group anew would then turn an error into a wrong answer.
A second, weighted sum would name the file. But it would double what each cut carries, and the follower would have to read a whole group for each file that leaves it, which after a compaction is the whole lake. That was not built.
The error now names this case, and the way on: `--replace --no-checksums`, and then `--replace`.

**Fix.** [A checksum for each file](../../decisions/a-checksum-for-each-attached-file.md).

**Test.** `AttachedTableIT.eachFileKeepsItsChecksumWhateverTheOwnerRemovesAndExpires`.
