# Holds that were put back forgot another catalog's table

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/25, recovery/33, recovery/34, operator/33, recovery/57.

Found by an independent test of recovery.

**How it showed.** A log's holds and roster were put back from before a second catalog's table joined. The first table's collector trimmed its records.

**Cause.** The permit came back with the holds.

**Fix.** A local log also lists its readers inside `lane-0`, so they go back only with the records. A topic's permit names the id of the holds' topic, and does not count in one that was made anew.

**A log that goes back whole** (recovery/33) needed three more guards. Each withdraws the permit.

- A local log has a watermark: a blank note, and a second with that file's inode, time of creation and time of change. A file is the same if the last agrees, or both of the others, so a new owner does not count as a copy. The time of change alone had been rejected for that.
  Each new reader renews the watermark, so a tool that puts back only what differs is noticed too.
- An independent test put back a copy from before there were watermarks. Such a log now loses its permit if its `identity` was created after the time that the permit names.
- Below format level 15 a permit names no time (recovery/34). `FileTimes` then takes a log for a copy if a file was created over a second after its last modification, or a segment after its first frame, or if a trimmed lane began within a second of the log itself.
  A log from before permits gets a note that keeps it from being given one again. Withdrawing every such permit once was weighed: it would stop all trimming after an ordinary upgrade, until the disk is full or an operator has seen to each log.
- A volume's snapshot and a broker's disk keep all of those. So each collector notes the other catalogs' tables that hold its log in its own file or row store, and misses one that has neither a hold nor a note that it left.

**What no design can notice.** The log goes back exactly, as with a snapshot, and no process of the first catalog has read it while the second table held it. The first catalog and all of its stores are then bit for bit as in a history
without that table, in which trimming is promised. The same holds for a copy from before this release first used the log, if it keeps no times and no record had ever been appended, or if a tool only deletes the later table's files. An original can have those bytes and times.

**A copy in another place** kept its permit, so the first table that was relocated to an old one trimmed a later reader's records there. That was found by reading the code.
Now any copy loses it, unless `table relocate` can read the original, that has a permit, and the copy knows all of its readers. The command says if the copy needs `table trim`.

**Test.** `SharedLogHoldsIT`, for the holds alone, a copy, the differences and a snapshot, and for four kinds of copy from below level 15. `StrandedHoldsIT.theFirstTableAtAnOldCopyLeavesALaterReadersRecords`. `KafkaLongIT.holdsThatArePutBackIntoANewTopicBringNoPermit`.

**Cost.** A few more small reads in a collector's round, and one listing in the file store. A local log that is copied to a new disk under the same path needs `fedcat table trim` once. So does one that an earlier release had used, and that was copied or relocated before this release first used it, and a copy to which a table is relocated without the original in reach, or through the API.

**Open** as `recovery/57`: the copy of an empty log from below level 15 that kept no times. [A review](../../runs/a-review-of-tests-and-limits-since-e5eb667c.md) found that it is no limit, since to withdraw each such permit once would cover it. That has not been tried.

## How it ended

[An inherited table's past is unknown](../../decisions/inherited-tables.md). The test is `SharedLogHoldsIT.soDoesAnyLogThatOnlyAnEarlierReleaseHasUsed`.
