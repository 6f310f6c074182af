# JSON text lost its escapes in an implicit cast

Date: 2027-01-09. Area: queries. Status: fixed.

**Found** by an independent test of the fixes to statements. `SET tags = coalesce(tags, '["a\nb"]')` stored `anb`, and so did that text in a `UNION ALL` with a list.

**Cause.** DuckDB's cast of text to a nested type takes JSON, but only drops the backslash of an escape. A statement kept that cast away from a column's whole value, and not from the inside of an expression.

**Fix.** `JsonEscapes` finds every such cast in the bound plan that the statement did not ask for. A literal is replaced by one with the characters themselves, and any other text is wrapped in an expression that does the same.
The plan gives no place for text under a `*`, a `DISTINCT`, an `ORDER BY` or a subquery on one side of a `UNION`, and text inside a list has none of its own. Those statements are refused, with the cast to write.
DuckDB shows no plan that reads a file, so each file gets an empty stand-in.

**Test.** `GeneratedStatementsIT.jsonTextKeepsItsEscapesWhereDuckDbCastsItUnasked`.

**Cost.** A statement is parsed and bound once more, which was not timed. A plain query and an explicit cast keep DuckDB's reading.
