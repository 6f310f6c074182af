# Rows of VALUES changed each other

Date: 2027-01-09. Area: queries. Status: fixed. Ids: statements/03.

Found by an independent test of statements.

**How it showed.** Beside `1e3`, 9007199254740993 was stored as ...992. Beside `2.50`, the number 1 in a string column became `1.00`.

**Cause.** `VALUES` became a subquery, whose rows got a common type before the cast to their column.

**Fix.** `InsertQuery` casts each item where DuckDB's `INSERT` does: also in parentheses and before a `LIMIT`, but not in a union. A column of only whole numbers, only strings or only booleans is still cast once, which keeps a long statement's syntax tree small.

**Test.** `GeneratedStatementsIT.insertsAgree`.

**Cost.** Long lists of other constants take more memory to parse. It was not measured.
