# A first file store of its own closed a table to the front

Date: 2027-01-07. Area: queries. Status: fixed. Ids: N144.

Bug N144, which the fix of [N110](a-later-file-store-closed-the-front.md) had missed. Found by an independent test of the recent fixes.

**How it showed.** A table had a log and attached history, and got a column. It then got its first file store, and the front answered 422.

**Cause.** A new file store took the high field ids from the table's other own stores. With none, it gave the column an id that the owner used for a field that the table leaves out.

**Fix.** The first own file store gives a high id to each column that the attached files lack.

**Test.** `IcebergRestIT.theFirstOwnFileStoreMayComeAfterAColumnWasAddedBesideHistory`.

**Cost.** The state machine decides such an attachment differently, which the version of the entries, 6, covers.
