# Stock Trino fails on `$entries`

Date: 2027-01-09. Area: queries. Status: open. Ids: engines/13.

Found by an independent test of the engines.

**How it showed.** Through the front, that metadata table fails with an internal error for any table that has a row.

**Cause.** Trino looks up the type of each bound in the current schema, which lacks the origin's fields. A plain table that Trino wrote fails too, once a column has been dropped.

**What was tried.** A proxy added a second schema with the origin's fields, and Trino failed as before. A table whose rows are all in its log works. The front lists a store's manifests as they are, and would have to copy every one of them, for every query of Trino's, since its request does not name the metadata table.

**Test.** The script `engines/13` in `harness/known-issues`.

**Cost.** None.
