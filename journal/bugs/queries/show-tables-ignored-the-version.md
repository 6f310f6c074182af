# `SHOW TABLES` ignored the version

Date: 2027-01-06. Area: queries. Status: fixed. Ids: B31.

Bug B31. Found by an independent test of the queries.

**How it showed.** Under `--at` it listed a later table, and left out the one that the version had.

**Cause.** The catalog lists only the tables that exist now.

**Fix.** `ShowTables.names` refuses a version. `SHOW TABLES` and the SQL server's listings both go through it.

**Test.** `SqlServerIT.tablesAreNotListedUnderAVersion`.

**Cost.** A connection with `fedcat-version` cannot list tables. `DESCRIBE` still works there.
