# Dropped columns starved a statement

Date: 2027-01-09. Area: workers. Status: fixed. Ids: rows/97.

Found by an independent test of the fixes to statements.

**How it showed.** Another column was dropped every few seconds. A DELETE with a scan of 32 s, which named none of them, ran again and again, and failed with `schema_changed`.

**Cause.** `LaterSchema` carried a statement only over added and renamed columns, and no claim keeps a change of schema waiting.

**Fix.** It compares column by column. One that the statement neither names nor fills may change in any way. An UPDATE copies those, so it still runs again after a remap, or a new inner field.

**Test.** `StatementsIT.changesOfOtherColumnsDoNotMakeAStatementRunAgain`.

**Cost.** None.
