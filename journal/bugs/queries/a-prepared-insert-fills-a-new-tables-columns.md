# A prepared INSERT fills a new table's columns

Date: 2027-01-09. Area: queries. Status: fixed. Ids: statements/32.

Found by an independent test of the fixes to statements and inputs.

**How it showed.** A prepared positional INSERT succeeds with swapped values after its table is dropped and created again with its columns in another order, as in statements/05.

**Cause.** Statements.targetOf has only the columns' ids, which each table counts from the start, and not the table's.

**Fix.** The target has the table's id too.

**Test.** `StatementsIT.aPreparedInsertDoesNotFillANewTableOfTheSameName`.

**Cost.** Any prepared UPDATE, DELETE or INSERT must be prepared again once its table has been dropped and created again, even with the same columns.
