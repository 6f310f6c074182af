# A follower read groups that had failed in every round

Date: 2027-01-10. Area: stores. Status: fixed.

**Found by** reading the conversion to [a checksum for each file](../../decisions/a-checksum-for-each-attached-file.md).

**How it showed.** With one damaged file under an earlier release's sums, a follower read the snapshot's files again every five seconds.

**Cause.** It kept nothing of a failed round.

**Fix.** It repeats the failure for a minute, and for twice as long after each try, up to an hour. Another attached snapshot ends the wait. `AttachedTableIT` has the test.
