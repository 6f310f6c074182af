# A renamed log was kept for records that its table never took

Bug N193. Found by an independent test of changes to a table's sources.

**How it showed.** A log was attached with a start, and then detached and attached under another name before a collector's next round. No table trimmed it again until a discard, and the collector said that rows were missing.

**Cause.** Once a log is attached again, the catalog no longer says where its former source began. The search for copies then began at the table's hold, which keeps everything until a collector has moved it.

**Fix.** The search begins no lower than where the log was first attached, which the source that resumed it has inherited.

**Test.** `CopyCheckIT.aLogThatWasAttachedAgainIsNotKeptForTheRecordsBelowItsFirstStart`, and the finder's script.

**Cost.** None. A source that leaves a gap after the former one, or is itself detached before that round, passes nothing on, so the log can still be kept until a discard then. No row is lost by that.
