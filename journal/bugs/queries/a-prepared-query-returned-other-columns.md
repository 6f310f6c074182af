# A prepared query with a parameter returned other columns

Date: 2027-01-06. Area: queries. Status: fixed. Ids: B5.

Bug B5. Found by an independent test of the queries.

**How it showed.** `SELECT * … WHERE id = ?` was prepared with three columns. After a `drop-column` it returned two, so `getString(2)` read
another column.

**Cause.** The names and types of such a query's columns may depend on the values, so its handle kept none.

**Fix.** Handles and tickets carry a hash of the template's columns and parameters, or of its tables' columns if DuckDB cannot describe it.
Each run describes the template again under its own cut, and compares.

**Test.** `SqlServerIT.aPreparedQueryWithParametersFailsOnlyOnceItsColumnsHaveChanged`.

**Cost.** One more description for each run of a query with parameters. Not measured. Tickets have two more fields, which an earlier server
refuses.
