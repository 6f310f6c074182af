# A damaged copy of an attached file was served for good

Date: 2027-01-07. Area: queries. Status: fixed. Ids: N170.

Bug N170, which the fix of [E46](a-column-that-the-owner-added-too-closed-the-front.md) caused. Found by an independent test of that fix.

**How it showed.** One bit flipped in a page of a renumbered copy. Spark read `mate` for `late` at every load, and `verify` passed, since the owner's file was sound.

**Cause.** The front checked only a copy's length and footer.

**Fix.** Each check also compares 4 MiB of the copy's pages with the original, in turn, and a copy that differs is replaced.

**Test.** `IcebergRestIT.aColumnThatTheOwnerAddedTooHasTheValuesOfBoth`, and the finder's script.

**Cost.** An export of such a table reads up to 32 MiB more. As with other files, an engine can read the damage before the front's turn comes, which for large copies takes many loads.
