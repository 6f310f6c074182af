# Statements bound as queries

Date: 2027-01-09. Area: queries. Status: fixed. Ids: statements/17, leads/07.

Found by an independent test of statements.

**How it showed.** `SET s = COLUMNS('^[st]$'), u = 'new'` stored the value of `t` in `u`, though DuckDB refuses it. `n.t.id`, `DEFAULT` in `VALUES` and `SET (a, b) = (1, 2)` were refused, though DuckDB runs them.

**Cause.** A statement is run as a `SELECT`, which allows and binds other things.

**Fix.** `TrialStatement` first has DuckDB bind the statement against empty tables. We had believed that DuckDB gives no syntax tree for a statement, but it does for one inside a `WITH`, so the sandbox checks it as it does a query. The rewrite has learnt the missing forms.

**Test.** `GeneratedStatementsIT.insertsAgree` and `updatesAndDeletesAgree`, which compare refusals too.

**Cost.** One more cut, parse and bind for each statement.
