# A detached log is compared under the wrong keys

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/72.

Found by an independent test of the fixes to recovery, at dcc02de7.

**How it showed.** A column is mapped to another key, or was dropped and added again, and records also have a key of its name. If the drained log is detached before a collector's round, its hold stays until a discard. b23ec63d lets it go.

**Cause.** `CopySearch.columnsOf` guesses the mapping of a detached source, and `ColumnHistory.ofDetached` lets a difference under that guess count.

**Test.** `harness/known-issues/run recovery/72`.
**Fix.** Name plates have the mappings of logs and row stores, and keep those of the last 32 detached ones.

**Test.** `AlteredCopiesIT.aDetachedLogIsComparedUnderItsOwnKeys`.

**Cost.** Plates are larger.
