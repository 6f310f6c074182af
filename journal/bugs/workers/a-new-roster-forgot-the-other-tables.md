# A roster that was made again forgot the other tables

Date: 2027-01-07. Area: workers. Status: fixed. Ids: N220.

Bug N220. Found by an independent test of the fix for [A33](a-lost-hold-went-unnoticed.md). For the other order of the losses, see [N221](new-holds-forgot-the-missing-tables.md).

**How it showed.** Tables of two catalogs read one local log. The log lost its roster, one table's publisher ran, and the log then lost its holds.
That table's collector trimmed the 100 rows that the other table showed.

**Cause.** Each table entered only itself on the roster, so the new roster had one table, though the other's hold was in plain sight. When the holds were lost,
the roster remembered the collector's own table, so no keep mark was posted, and it did not miss the other.

**Fix.** Before a table writes to the roster about itself, it enters every other table that has a hold. It then looks at the holds again,
and takes an entry back if that table has left meanwhile.

**Test.** `HoldsTest.whoeverBeginsALostRosterAgainEntersTheOtherHolders`, and `aTableThatLeavesWhileAnotherEntersItIsNotWaitedFor` for the race with a release.

**Cost.** One more read of each board whenever a hold is taken, moved or ended; not measured. An entry can now outlast its hold: if a collector of an earlier release,
or one without rights to the roster, ends the hold, or if a worker dies in the race above. Nothing is trimmed then until the roster is deleted and what is kept is discarded, as the collector advises.
