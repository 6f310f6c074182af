# An upgrade turned an inner field into a retired one

Date: 2027-01-09. Area: stores. Status: fixed. Ids: outside/62.

Found by an independent test of the fix for [inner fields](inner-fields-of-attached-tables-went-by-name.md).

**How it showed.** An owner had renamed `s.price` to `old_price`, added a new `price`, and rewritten its files. 30b91500 attached the table and read 700. Once this release had attached the next snapshot, it read 7, and null in new rows.

**Cause.** Without notes, `InnerFields.match` prefers a field that had the name in any of the owner's schemas, even from before the attachment.

**Fix.** `InnerFields` refuses to guess which field is meant. `--map` settles it.

**Test.** `AttachedFieldsTest.afterAnAttachmentWithoutNotesAFormerNameDoesNotWinOverAPresentOne`. It fails if only former names count, as they did.

**Cost.** Such a table keeps its snapshot until it is attached again.
