# A star of the changed table was refused

Date: 2027-01-09. Area: queries. Status: fixed. Ids: statements/78.

**Found** while mending [a whole row that included its origin](a-whole-row-included-its-origin.md). DuckDB runs an UPDATE or a DELETE whose subquery names `t.*` of the changed table, and fedcat refused it.

**Cause.** In the query that runs for a statement, the star would also stand for the row's origin.

**Fix.** `Stars` finds each such star in the syntax tree, and adds the hidden columns to its `EXCLUDE`. That includes one in `FROM (SELECT t.*) t`, which the refusal had missed.

**Test.** `GeneratedStatementsIT.aStarOfTheChangedTableHasItsColumnsAlone`.

**Cost.** Such a statement is parsed twice more.
