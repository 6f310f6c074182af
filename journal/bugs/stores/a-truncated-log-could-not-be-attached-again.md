# A truncated log could not be attached again

Date: 2027-01-09. Area: stores. Status: open. Ids: rows/44.

Found by an independent test of the catalog and its workers, at 30b91500.

**How it shows.** Neighbouring records were deleted, and the log is truncated inside that run; `table attach --allow-overlap --new-from` always fails, and wrongly says that a dead
file must be restored.

**Cause.** `DeadSet.renamed` cuts a run short with `RoaringBitmap.remove`, which leaves a container that `validate` refuses in `DeadSet.decode`. This was read from the code.

**Fix.** None was tried. Call `runOptimize` on the result. Random sets through `build`, `plus` and `minus` were always valid, in 51,489 tries.

**Test.** `harness/known-issues/rows/44-a-truncated-log-cannot-be-attached-again.py`.
