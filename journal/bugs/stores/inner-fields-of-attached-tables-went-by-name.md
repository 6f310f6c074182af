# Inner fields of an attached table went by name

Date: 2027-01-09. Area: stores. Status: fixed. Ids: outside/02, outside/03, outside/08, outside/09, outside/10, outside/55.

Found by independent tests of outside formats.

**How it showed.** After the owner renamed an inner field and rewrote its files, a followed table showed null there. So it did for an inner field's initial default. A struct of only later fields failed every query. A struct was refused for nanoseconds, or for an unread field named `content-type`. `add-field` with another type than the owner's made the column unreadable.

**Cause.** Only top-level fields had their ids kept and their defaults checked. Inside, three places matched names, each by its own rule.

**Fix.** `InnerFields` matches at every depth, and the snapshot's pointer keeps the table's name for each inner id, as `FieldNotes`. Readers rename a file's fields by those. After a rename, the pointer also has entries that make an earlier release fail rather than misread, so no format level is needed. A default refuses only a column that reads it from a file that lacks it. `StoredShape` converts at any depth. `add-field` first tries the newest attached files.

**Test.** `AttachedFieldsTest`, and `AttachedTableIT.anAddedFieldMustFitTheOwnersOfItsName`.

**Cost.** About 20 bytes of each cut for an inner field of a column. A field that is added through the API is not tried first.

**Afterwards.** A test of the fix found three guesses in it, which are now refusals. After an earlier release's attachment, a former name won over a present one (outside/62). Another field took the name of a dropped one (outside/61). An added field read a namesake in another case (outside/60). A field also [took a name that an earlier snapshot had freed](an-inner-field-took-a-name-that-an-earlier-snapshot-had-freed.md).
