# An added inner field read its namesake

Date: 2027-01-09. Area: stores. Status: fixed. Ids: outside/60.

Found by an independent test of the fix for [inner fields](inner-fields-of-attached-tables-went-by-name.md).

**How it showed.** An attached struct had the unread fields `userid` and `userId`. After `add-field s.userId`, that field showed the values of `userid`.

**Cause.** `InnerFields.namesOf` puts unread fields into a map that ignores case, so only the first gets a note. `NestedFit.childFor` ignores case too.

**Fix.** `InnerFields` refuses to guess which field is meant. `--map` settles it.

**Test.** `AttachedFieldsTest`. It fails on the sources from before the fix.

**Cost.** Such a table keeps its snapshot until it is attached again.
