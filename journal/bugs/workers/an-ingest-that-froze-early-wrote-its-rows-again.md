# An ingest that froze early wrote its rows again

Date: 2027-01-06. Area: workers. Status: fixed. Ids: B40.

Bug B40. Found by reading the fixes to ingest.

**How it showed.** An ingest waited for its first batch, or was frozen, before it had made its note. Its replacement succeeded and removed its own note. The first then woke, found none, and wrote
every row again.

**Cause.** Nothing told such a run from one that was started later on purpose, which must write its rows.

**Fix.** They differ in when they began. The catalog remembers when a table's last 1,000 ingests succeeded. A run's first note says how long the run has been going, counted from the start of
its JVM, and is refused if its id has finished in that time, or may have. A commit that was slow is sent again, since it makes the run seem younger. Only monotonic clocks are used.

**Test.** `RepeatedIngestIT.aRunThatWakesBeforeItsNoteAndAfterItsReplacementWritesNothing`, and two cases of `ProgressTest`.

**Cost.** `set_progress` gains `finished` and `running_ms`, and a table up to 32 KB. The catalog clock stands still during an election, so a deliberate repeat just after a success can be
refused then, and must be run again. A run that is frozen before its JVM starts, or whose machine's clock stops with it, still looks like a later one.
