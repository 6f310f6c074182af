# Three more forms lost JSON's escapes

Date: 2027-01-09. Area: queries. Status: fixed. Ids: clients/02, clients/04.

Found by an independent test of the clients at 59b5f621.

**How it showed.** `"a\nb"` was stored as `anb`, if another branch of a UNION had a cast under the column's name, if the text came from `query_table`, or in `['["a\nb"]', ['x']][1]`.

**Cause.** An alias of any select passed for the user's own cast. A plan that could not be shown passed for one without casts. And DuckDB works some constants out as it binds, so their casts are in no plan.

**Fix.** An alias counts only in an enclosing select, and not if the plan shows that nobody wrote the cast. `query_table` gets a stand-in as files do. A folded constant with a backslash is planned alone.

**Test.** `GeneratedStatementsIT.jsonTextKeepsItsEscapesWhereDuckDbCastsItUnasked`.

**Cost.** A statement is refused if it has `query()` and its plan cannot be shown, as when that reads CSV.
