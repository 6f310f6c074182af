# A table in the namespace `recurring` meant a `WITH RECURSIVE` clause

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: N101.

Bug N101, a sibling of B19. Found by an independent test of the clients and stores.

**How it showed.** Inside `WITH RECURSIVE t`, the table `recurring.t` gave the clause's own rows.

**Cause.** DuckDB has a use for that schema name, which our list of such names lacked.

**Fix.** It is on the list, so such a table gets a schema of its own.

**Test.** A case in `SandboxIT`.

**Cost.** None.
