# A name in `temp` meant something else

Date: 2027-01-06. Area: queries. Status: fixed. Ids: N25.

Bug N25, caused by the fix of B19. Found by an independent test of the queries.

**How it showed.** `SELECT * RENAME (temp.t.id AS k) FROM temp.t` renamed nothing, which gave NULLs under `UNION ALL BY NAME`. And where `temp` was a
subquery's alias and `t` a struct, `temp.t.id` read the outer table: 1 for 7.

**Cause.** `Schemas` wrote a table's own schema into every column name of three parts that began like the table, and into no name after a star.

**Fix.** `Qualifiers` also finds the names in `RENAME`, `EXCLUDE` and chained calls. It takes a name for a table's column only where the nearest `FROM`
has that table and no lambda's parameter hides it. Elsewhere the name could mean a struct, so the query is refused.

**Test.** `SandboxIT.aColumnMayBeQualifiedByANamespaceThatDuckDbUses` and `refusesANameThatCouldBeATablesColumnOrAStructsField`.

**Cost.** A correlated subquery needs an alias for an outer table in such a namespace. The error says so.
