# A whole row included its origin

Date: 2027-01-09. Area: queries. Status: fixed. Ids: statements/02.

Found by an independent test of statements.

**How it showed.** `DELETE FROM n.t WHERE t::varchar LIKE '%log%'` deleted every row of the source `log`, and `to_json(t)` stored the origins.

**Cause.** The query that runs for a statement gave the user's alias to the view with origins.

**Fix.** `ChangeQuery` adds a struct column with the alias's name, which DuckDB prefers to the table, unless a real column of any of the statement's tables has that name. A correlated `t.*` cannot be hidden so. It is refused, with the advice to write `unnest(t)`.

**Test.** `GeneratedStatementsIT.updatesAndDeletesAgree` and `whatDuckDbWouldDropOrGarbleIsKeptOrRefused`.

**Cost.** That refusal.
