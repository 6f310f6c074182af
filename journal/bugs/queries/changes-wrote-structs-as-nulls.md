# `changes --parquet` wrote every struct as nulls

Date: 2027-01-09. Area: queries. Status: fixed. Ids: newcomer/07.

Found by an independent test that followed the guides.

**How it showed.** The file had `{CITY: null, ZIP: null}` for each struct. The command exited with 0 and moved its cursor.

**Cause.** `Description.columnsOf` put a whole type in capitals, and the Arrow writer took a member that it did not find for null. The SQL server's `getTables` had the same names.

**Fix.** Only the types' own words are put in capitals. The writer fails on a value with a member that its type lacks. The file and the cursor's name are also synced now, the file first.

**Test.** `ChangesIT.parquetHasEveryValueOfANestedColumn`.

**Cost.** Syncs for each Parquet file that `changes` or `sql` writes.
