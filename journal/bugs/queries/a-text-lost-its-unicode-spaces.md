# A text lost its Unicode spaces after a comment with an apostrophe

Date: 2027-01-06. Area: queries. Status: fixed. Ids: N15.

Bug N15. Found by an independent test of the clients and connectors.

**How it showed.** After `/* a customer's rows */`, a bound text with U+3000 or U+00A0 found the row that had a plain space there.

**Cause.** Before it parses, DuckDB turns Unicode spaces outside strings into plain ones. That pass knows neither block comments nor escapes, so the apostrophe turned its view of the strings inside out. A string that is written in the query was changed in the same way.

**Fix.** A bound text with such a space is given to DuckDB in Base64. A query whose own text has one is refused if a comment or an escape could mislead that pass.

**Test.** `ConstantsTest.textKeepsItsSpacesAfterACommentWithAQuote` and `PruningIT.aStringKeepsItsUnicodeSpacesOrTheQueryIsRefused`.

**Cost.** A few harmless queries are refused too, with advice.
