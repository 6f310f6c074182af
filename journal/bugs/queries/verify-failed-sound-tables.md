# `verify` failed sound tables

Date: 2027-01-09. Area: queries. Status: fixed. Ids: rows/18, outside/14, rows/11.

Found by independent tests of the workers and of outside formats.

**How it showed.** It called an owner's deleted rows missing. It reported a gap at a version from before the detach of a row store. It filled 256 MB on five million rows with scattered deletes.

**Cause.** It expected a file's whole count, used counts that the detach had dropped, and kept a tree node for each run of origins.

**Fix.** It adds the owner's deletes, reports the detached row store's positions as `uncertain`, and keeps origins in bitmaps.

**Test.** `AttachedTableIT.verifyMissesNoRowThatTheOwnerHasDeleted`, `VerifyIT.aVersionFromBeforeTheDetachOfARowStorePasses` and `RunsTest.scatteredPositionsTakeLittleHeap`.

**Cost.** None.
