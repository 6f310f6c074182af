# A roster that was made again forgot the other tables

Bug N220. Found by an independent test of the fix for [A33](a-lost-hold-went-unnoticed.md). N221, which is open, was found while fixing it.

**How it showed.** Tables of two catalogs read one local log. The log lost its roster, one table's publisher ran, and the log then lost its holds.
That table's collector trimmed the 100 rows that the other table showed.

**Cause.** Each table entered only itself on the roster, so the new roster had one table, though the other's hold was in plain sight. When the holds were lost,
the roster remembered the collector's own table, so no keep mark was posted, and it did not miss the other.

**Fix.** Before a table writes to the roster about itself, it enters every other table that has a hold. It then looks at the holds again,
and takes an entry back if that table has left meanwhile.

**What is left (N221).** The other order: the holds are lost, one table posts its hold again, and the roster is lost before the other table has done so.
The boards then look just as they do when an operator deletes the roster to give up a catalog that is gone for good, which is the documented way to trim again.
A fix needs a note of the missing table among the holds, and another way to give a table up. That has not been tried.

**Test.** `HoldsTest.whoeverBeginsALostRosterAgainEntersTheOtherHolders`, and `aTableThatLeavesWhileAnotherEntersItIsNotWaitedFor` for the race with a release.

**Cost.** One more read of each board whenever a hold is taken, moved or ended; not measured. An entry can now outlast its hold: if a collector of an earlier release,
or one without rights to the roster, ends the hold, or if a worker dies in the race above. Nothing is trimmed then until the roster is deleted, as the collector advises.
