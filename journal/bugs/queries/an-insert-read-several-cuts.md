# An INSERT read several cuts

Date: 2027-01-09. Area: queries. Status: fixed. Ids: statements/30, statements/31.

Found by an independent test of the fixes to statements and inputs.

**How it showed.** An INSERT of a query stored values in other columns, without an error, if its table's columns were renamed just after it began. With `BY NAME` it did so if its source lost a column and gained one.

**Cause.** It took its target columns, its query's names and its rows from three cuts. The first case came with the fix that lets a statement commit across a rename.

**Fix.** It is written, checked and run under one cut, as an UPDATE is.

**Test.** `StatementsIT.anInsertReadsAndFillsTheColumnsOfOneCut` and `anInsertByNameTakesNamesAndValuesFromOneCut`.

**Cost.** An INSERT is parsed once more, or twice if it has parameters. That was not timed.
