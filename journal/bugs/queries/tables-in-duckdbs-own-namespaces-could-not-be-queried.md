# Tables in `temp`, `system`, `memory` and `information_schema` could not be queried

Date: 2027-01-06. Area: queries. Status: fixed. Ids: B19.

Bug B19. Found by an independent test of the queries.

**How it showed.** The first three failed with `Ambiguous reference to catalog or schema`. `count(*) FROM information_schema.tables` gave 0 for a
table of two rows. A query that named both `x.t1` and `x.T1` failed too.

**Cause.** Each namespace became a schema of DuckDB's, which has a use for some names and ignores case.

**Fix.** Every name of two parts is now the catalog's. `Schemas` gives such a table a schema of its own, as `temp$1`, and writes that into the query,
where DuckDB's parser shows that the word names a table. Refusing these namespaces would have left existing tables unreadable.

**Test.** `SandboxIT.aTableIsTheCatalogsAlsoWhereDuckDbHasAUseForItsNamespace` and `tablesWhoseNamesDifferOnlyInCaseAreTwoTables`.

**Cost.** Such a query is parsed once more, and its errors and plans show the other schema. A local query that wants DuckDB's own views must name
them with three parts, as in `system.pg_catalog.pg_type`.
