# An updated row was listed as a bad record

Date: 2027-01-09. Area: workers. Status: open. Ids: rows/46.

Found by an independent test of the catalog and its workers, at 30b91500.

**How it shows.** A screening publisher is killed, and its bad record later becomes a row; once that row is updated or deleted, `bad-records` lists it, so ingesting the list
doubles or revives it.

**Cause.** `KeptBadRecords` takes a record of any file for set aside if its origin is dead, whatever killed it. This was read from the code.

**Fix.** None was tried. Record which file's commit was saved, or count only the deaths that set a record aside.

**Test.** `harness/known-issues/rows/46-an-updated-row-is-listed-as-a-bad-record.py`.
