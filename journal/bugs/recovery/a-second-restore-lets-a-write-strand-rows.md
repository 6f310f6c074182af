# A second restore lets a write strand rows

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: N248.

Bug N248, which is open. Found by an independent test of [the fix of N240](a-salvage-brought-nothing-back-from-a-detached-log.md).

**How it shows.** A restored table's lost log is detached. Before the salvage, that catalog is backed up and restored too. A write is then taken, the salvage finds nothing missing, and the table has none of its 7 rows. They stay in a snapshot until a discard.

**Cause.** Writers look for the rows of a detached source only if the table's definition is newer than the last restore.

**No fix was tried**, for lack of time to test one. They could compare with the first restore since the table's last write.

**Test.** `harness/known-issues/run N248`, which is expected to fail.
