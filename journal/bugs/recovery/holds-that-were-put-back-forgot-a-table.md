# Holds that were put back forgot another catalog's table

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/25, recovery/33, operator/33.

Found by an independent test of recovery.

**How it showed.** A log's holds and roster were put back from before a second catalog's table joined. The first table's collector trimmed its records.

**Cause.** The permit came back with the holds.

**Fix.** A local log also lists its readers inside `lane-0`, so they go back only with the records. A topic's permit names the id of the holds' topic, and does not count in one that was made anew.

**A log that goes back whole** (recovery/33) needed three more guards. Each withdraws the permit.

- A local log has a watermark: a blank note, and a second with that file's inode, time of creation and time of change. A file is the same if the last agrees, or both of the others, so a new owner does not count as a copy. The time of change alone had been rejected for that.
  A copy loses the permit only at a path that its original had. Each new reader renews the watermark, so a tool that puts back only what differs is noticed too.
- An independent test put back a copy from before there were watermarks. Such a log now loses its permit if its `identity` was created after the time that the permit names.
- A volume's snapshot and a broker's disk keep all of those. So each collector notes the other catalogs' tables that hold its log in its own file or row store, and misses one that has neither a hold nor a note that it left.

**What no design can notice.** The log goes back exactly, as with a snapshot, and no process of the first catalog has read it while the second table held it. The first catalog and all of its stores are then bit for bit as in a history
without that table, in which trimming is promised. The same holds for a copy of a log that only releases before 59b5f621 had used. They recorded nothing that tells it from its original.

**Test.** `SharedLogHoldsIT`, for the holds alone, a copy, the differences and a snapshot. `KafkaLongIT.holdsThatArePutBackIntoANewTopicBringNoPermit`.

**Cost.** A few more small reads in a collector's round, and one listing in the file store. A local log that is copied to a new disk under the same path needs `fedcat table trim` once. So does one that 59b5f621 had used, and that was copied or relocated before this release first used it.
