# Equality deletes by a dropped column were refused

Date: 2027-01-09. Area: stores. Status: fixed. Ids: outside/16.

Found by an independent test of outside formats.

**How it showed.** A table was refused if the manifest of such a delete was later than the drop.

**Cause.** `DeleteIndex` looked for the type only in the manifest's schema.

**Fix.** It takes the type from the delete file's footer if that schema lacks the field.

**Test.** `AttachedFieldsTest.anEqualityDeleteMayGoByAColumnThatWasDropped`.

**Cost.** One more footer to read for such a file.
