# Long lists in many lanes ended the front

Date: 2027-01-09. Area: queries. Status: open. Ids: rows/48.

Found by an independent test of the catalog and its workers, at 30b91500.

**How it shows.** 16 partitions each have one legal record with a list of 850,000 points; a front of 2 GiB dies of OutOfMemoryError at the first request.

**Cause.** `CachedRows.addQuickly` decodes 16 ranges at once with no share of memory, `NestedValues` makes a map of each struct, and `RowLength` counts only characters. This was
read from the code.

**Fix.** None was tried. Charge a nested value by its entries before decoding it, against one budget of the process.

**Test.** `harness/known-issues/rows/48-long-lists-in-many-lanes-end-the-front.py`.
