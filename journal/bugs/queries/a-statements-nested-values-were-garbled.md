# A statement's nested values were garbled

Date: 2027-01-09. Area: queries. Status: fixed. Ids: statements/06, statements/10.

Found by an independent test of statements.

**How it showed.** JSON text below a list in `VALUES` lost its escapes, and so did a parameter. A JSON value inside a struct was stored as the getters of the driver's class. `['abcd']` for a `list<binary>` was decoded as Base64.

**Cause.** Nested values were left uncast, so that DuckDB could not drop a misspelt field, and were then read as an ingest's text.

**Fix.** `NewValues` has the query return each nested value with its type. A whole text is parsed as JSON. Anything else is cast by DuckDB, and refused if its type has a field that the column lacks, or text where the column has an inner struct, list or map.

**Test.** `GeneratedStatementsIT.insertsAgree` and `whatDuckDbWouldDropOrGarbleIsKeptOrRefused`.

**Cost.** Inner numbers are rounded as DuckDB rounds them, like those of plain columns. A list of `key` and `value` structs is no map unless it is JSON.
