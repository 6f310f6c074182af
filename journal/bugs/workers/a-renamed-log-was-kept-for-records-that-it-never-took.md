# A renamed log was kept for records that its table never took

Date: 2027-01-07. Area: workers. Status: fixed. Ids: N193, N228.

Bug N193. Found by an independent test of changes to a table's sources.

**How it showed.** A log was attached with a start, and then detached and attached under another name before a collector's next round. No table trimmed it again until a discard, and the collector said that rows were missing.

**Cause.** Once a log is attached again, the catalog no longer says where its former source began. The search for copies then began at the table's hold, which keeps everything until a collector has moved it.

**Fix.** The search begins no lower than where the log was first attached, which the source that resumed it has inherited. That holds also if that source has been detached too, which was bug N228.

**Test.** `CopyCheckIT.aLogThatWasAttachedAgainIsNotKeptForTheRecordsBelowItsFirstStart`, `norIsItIfTheSourceThatResumedItHasBeenDetachedToo`, and the finder's script.

**Cost.** None.

**What is left.** A source that leaves a gap after the former one inherits nothing, so the log is still kept until a discard then. That is the known issue N229. No row is lost by it, and no answer is wrong.
The collector cannot tell records that the table never took from those that a mover left out at the beginning, and keeps both. The catalog would have to remember each former source's first positions, which changes its snapshots' format. That was not built.
