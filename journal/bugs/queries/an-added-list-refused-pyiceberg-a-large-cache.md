# An added list refused PyIceberg a table with a large cache

Date: 2027-01-09. Area: queries. Status: fixed.

Found as a lead of an independent test of the engines.

**How it showed.** After a `list<string>` or a map was added to a table whose cache is too large to copy, PyIceberg's scans failed with `fedcat refuses old files`. The same rows in the file store were read.

**Cause.** For the cache, any file that would get a copy counted as misread. PyIceberg misreads only those that lack a field that it can filter by.

**Fix.** `OutdatedCache` judges cached files by the file store's rule.

**Test.** `test_refused.py`, `test_an_added_list_needs_no_copy_of_the_cache`.

**Cost.** The footer of an outdated cached file is read once more for each schema.
