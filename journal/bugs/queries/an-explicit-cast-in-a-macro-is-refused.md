# An explicit cast in a macro is refused

Date: 2027-01-09. Area: queries. Status: fixed. Ids: statements/61.

Found by an independent test of loads, ingests and statements at 96207ec5.

**How it shows.** `UPDATE t SET ports = array_to_string(ports::varchar[], ',')` is refused, and told to cast the text itself.

**Cause.** The function is a macro of DuckDB, so its cast in the plan seems not to have the place of the written one, and `JsonEscapes.mend` takes it for implicit.

**Fix.** The query is planned once more with `TRY_CAST` for each written cast. DuckDB never adds one of those, so they show in the plan wherever they end up.

**Test.** `GeneratedStatementsIT.anExplicitCastOfTextIsDuckDbs`.

**Cost.** One more binding, for a statement that casts text to a nested type.
