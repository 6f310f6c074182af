# An added column showed a dropped one's values

Date: 2027-01-09. Area: catalog. Status: open. Ids: rows/40.

Found by an independent test of the catalog and its workers, at 30b91500.

**How it shows.** A column is dropped and added again: it gets the old key with no warning, so unpublished and later records of old producers show the dropped column's values in
it, and hand-offs store them, though stores.md and tables.md promise a new key.

**Cause.** `MappingEditor.logField` avoids only the keys that columns have now, not those that they have had. This was read from the code.

**Fix.** None was tried. Remember the keys of dropped columns, from a new level on. Replay must decide as before.

**Test.** `harness/known-issues/rows/40-an-added-column-shows-a-dropped-ones-values.py`.
