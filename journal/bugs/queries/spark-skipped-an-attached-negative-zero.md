# Spark skipped an attached file that held -0.0

Date: 2027-01-06. Area: queries. Status: fixed. Ids: B35.

Bug B35. Left open by [the fix of our own files](stock-engines-lost-moved-rows.md). Found by the author of that fix.

**How it showed.** Through the front, stock Spark counted 0 of 100 attached rows under `delta = 0`.

**Cause.** Iceberg's readers take -0.0 to be less than 0.0 when they test bounds, dictionaries and Bloom filters. We may not change the owner's files, and their footers do not tell the two zeros apart.

**Fix.** The front reads the attached float and double columns whose bounds include zero, once (`MisreadValues`). It refuses the table only if one really holds -0.0 where a reader could skip it, and names the plugins.
A query whose own constant is -0.0 can still skip an attached file of 0.0. To prevent that, the front would have to refuse nearly every attached double.

**Test.** `AttachedTableTest.aNegativeZeroByWhichStockEnginesWouldSkipAFileIsNotShownToThem`.

**Cost.** Each front reads those columns at its first load of a table, and answers 503 meanwhile. On a large history that can take long. Not measured.
