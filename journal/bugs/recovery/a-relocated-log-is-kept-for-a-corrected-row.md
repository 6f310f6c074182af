# A relocated log is kept for a corrected row

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/71.

Found by an independent test of the fixes to recovery, at dcc02de7.

**How it showed.** Between the copy of a log and its relocation, its records move to a row store, one is corrected, and a collector runs. The relocated log is trimmed no more until a discard. b23ec63d trims it.

**Cause.** The note of how far the log was checked stays at the old location, so `CopyCheck` compares the records again, and their first versions are gone.

**Test.** `harness/known-issues/run recovery/71`.
**Fix.** The relocation carries the note over.

**Test.** `AlteredCopiesIT.aLogThatWasCopiedBeforeItsCheckIsNotKeptForACorrectedRow`.

**Cost.** None.
