# One bad value closed a table to the front

Date: 2027-01-06. Area: queries. Status: fixed. Ids: E24.

Bug E24. Found by an independent test of the queries.

**How it showed.** With `"weight":"n/a"` in one record, `count(id)` was 2 in `fedcat sql`, and the front answered 500 for the table.

**Cause.** A snapshot needs every row in a file, and a file needs a value for every column. A null in its place would be a wrong answer.

**Fix.** The rows that stay out of the cache go into a file of their own for each snapshot (`MisfitFile`). A column that has a bad value among them gets a page that no decompressor takes,
and no statistics. So an engine fails exactly when it reads that column of those rows. That holds also if no column can be read, which the first fix still refused: the table can then be described and counted.
The load is refused if those rows are too many for one file in memory, since each snapshot would write them all again.

**Test.** `IcebergRestIT.aValueThatDoesNotFitFailsOnlyTheQueriesThatNeedItsColumn`, `aRecordOfWhichNoColumnFitsFailsOnlyTheQueriesThatNeedAColumn`, and `StockEnginesLongIT` for each engine.

**Cost.** The engine's error speaks of a damaged page, and the reason is in the table's property `fedcat.misfit`. Each new snapshot reads those rows once for each column. Not measured.
