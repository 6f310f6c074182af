# A rename of another column failed an UPDATE

Date: 2027-01-09. Area: queries. Status: open. Ids: rows/47.

Found by an independent test of the catalog and its workers, at 30b91500.

**How it shows.** A column is renamed or dropped just as an UPDATE of another begins; it fails with DuckDB's binder error and does not run again (also seen once under the checker's
load).

**Cause.** `Statements.planChange` writes its query for one cut and runs it on the next, and compares the schemas only if the query succeeds. This was read from the code.

**Fix.** None was tried. Run the query on the cut that it was written for.

**Test.** `harness/known-issues/rows/47-a-rename-of-another-column-fails-an-update.py`.
