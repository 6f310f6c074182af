# Adding a column closed a table with attached history to the front

Date: 2027-01-06. Area: queries. Status: fixed. Ids: E26.

Bug E26. Found by an independent test of the engines.

**How it showed.** After `schema add-column`, the front answered 422 for a table that Trino had just read.

**Cause.** The new column took the next field id of the table's own file store. The attached files had that id, for a field that the table leaves out.

**Fix.** In a table with attached history, a new column gets an id above 1,000,000,000 in the table's own file stores, as it does in the attached source.
A column that an earlier release added keeps its id. If the front refuses it, drop it and add it again, or read the table with the plugins.

**Test.** `IcebergRestIT.aColumnThatIsAddedLaterMeetsNoFieldThatOnlyTheAttachedFilesHave`.

**Cost.** The state machine decides such an alter differently, which the version of the entries, 6, covers.
