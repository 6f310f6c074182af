# A dollar sign in a name cost a text its Unicode spaces

Date: 2027-01-07. Area: queries. Status: fixed. Ids: N142.

Bug N142. Found by an independent test of the SQL server.

**How it showed.** After `SELECT 1 AS a$b$, '$b$'`, a string with U+00A0 held a plain space. Bound parameters were not affected.

**Cause.** It is a sibling of [N15](a-text-lost-its-unicode-spaces.md). DuckDB's pass over the spaces takes the end of such a name to begin a dollar-quoted string, and then sees the real strings inside out.

**Fix.** A query whose text has such a space is also refused if a name without quotes has a dollar sign. Quoting the name is enough.

**Test.** `PruningIT.aStringKeepsItsUnicodeSpacesOrTheQueryIsRefused`.

**Cost.** A few more harmless queries are refused, with advice.
