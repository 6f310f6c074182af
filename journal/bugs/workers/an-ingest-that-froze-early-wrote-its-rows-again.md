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

## The window of 0.6 s

The fix above took a commit of under 500 ms for prompt, and allowed 50 ms for rounding. The simulation's seed 91 found a run that began in that time before another succeeded, and wrote the rows again.

| Option | Verdict |
|---|---|
| Order the runs by the catalog's versions | A run knows no version until its first read, and it may be frozen before that. |
| Refuse whatever is in doubt | A script that ingests one file twice on purpose would fail. |
| Repeat the commit until it takes 10 ms | Costs nearly every ingest more commits. |
| Claim to be 500 ms older, and look closer only if that is refused or slow | Chosen. If that commit is saved within 500 ms, no run has succeeded since the start. |

What remains is 3 ms of rounding and the way of one commit to the leader: under 10 ms, or the quickest of three. No design removes that, since the two processes have no common clock.
A run also outlives its last commit by more than that, so its user cannot tell the two orders apart either. `NoteTest` fails without the change.
