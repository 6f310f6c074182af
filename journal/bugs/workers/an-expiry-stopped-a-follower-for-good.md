# An expiry stopped a follower for good

Date: 2027-01-10. Area: workers. Status: fixed.

**Found by** the test of [a checksum for each attached file](../../decisions/a-checksum-for-each-attached-file.md).

**How it showed.** A table with a log followed a lake, whose owner expired the attached snapshot. The follower failed in every round, and so did every query.

**Cause.** To compare the keys of the new files, it listed those of the expired snapshot.

**Fix.** All files then count as new.

**Test.** `AttachedTableIT.eachFileKeepsItsChecksumWhateverTheOwnerRemovesAndExpires`.
