# A field that was added through the API broke its struct

Date: 2027-01-09. Area: stores. Status: fixed. Ids: outside/71.

Found while fixing outside/55.

**How it showed.** A commit added an inner `int` that the attached table has as a `long`. Every query of the struct then failed.

**Cause.** Only the command tried the attached files first, since the catalog opens no store.

**Fix.** An attachment notes the type of each inner field that no column reads. From format level 15 on, the catalog refuses a field that does not suit its note. To read such a field as null would have hidden the owner's values.

**Test.** `AttachedTableIT.anAddedFieldMustFitTheOwnersOfItsName`.

**Cost.** About 40 bytes of a cut for each unread inner field. A snapshot that an earlier release attached has no notes, until it is followed or attached again.
