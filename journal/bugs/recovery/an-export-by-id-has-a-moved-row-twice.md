# An export by id has a moved row twice

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: inputs/96.

**Found by** an independent test of [an earlier fix](a-later-table-of-an-earlier-release-is-in-no-export.md), at e5eb667c.

**How it shows.** After the backup, 30b91500 creates a table and moves a row from its row store to its files. The export with `--lost-id` has the row twice in `missing`, with one origin: under its columns' names, and under `c1`, `c2` and so on. Whoever renames those and ingests it doubles the row.

**Cause.** The row store's copy has a null key, so `Comparison.isSameRow` takes the two copies of one origin for different rows.

**Fix.** The row store's fields get [their names from the data files](an-earlier-releases-lost-file-fills-another-column.md). Without any file, a copy that lacks the key counts as the row that the table shows at its origin in the log, and goes to `other`.

**Test.** `LaterDefinitionsIT.itsMovedRowsAreNotDoubled`.
