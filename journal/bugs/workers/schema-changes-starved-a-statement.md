# Schema changes starved a statement

Date: 2027-01-09. Area: workers. Status: open. Ids: rows/43.

Found by an independent test of the catalog and its workers, at 30b91500.

**How it shows.** A column is added every few seconds; a DELETE with a scan of 12 s runs again for a minute, holding the edit claim, and fails with schema_changed.

**Cause.** `Editor.commit` and `EditRules.apply` require the very schema that was read, and the edit claim keeps no schema change waiting. This was read from the code.

**Fix.** None was tried. Keep the planned changes if they read the same under the new schema, as hand-offs do.

**Test.** `harness/known-issues/rows/43-schema-changes-starve-a-statement.py`.
