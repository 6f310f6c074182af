# A second change of schema gets the first one's copies

Date: 2027-01-09. Area: queries. Status: fixed. Ids: engines/56.

Found by an independent test of the clients and connectors, at b23ec63d.

**How it showed.** A row was in the row store. A column was added, and the table was loaded. After that column was widened and another added, PyIceberg let the row's null pass `!=`, and Polars failed every read of the decimal. Without the load in between, both were right.

**Promise.** Below 256 MiB, PyIceberg and Polars get copies that they read rightly, and each change of schema has new ones.

**Cause.** `ContentsFinder.outdated` remembers each cached file's copy by the path alone, with the fields of the schema that first asked (stores/iceberg).

**Fix.** It forgets them when the schema changes.

**Test.** `test_each_change_of_schema_has_its_own_copies_of_cached_files` in `harness/python-readers`.

**Cost.** None.
