# A cached table kept its old schema in Spark

Date: 2027-01-06. Area: queries. Status: fixed. Ids: N1.

Bug N1. Found by an independent test of the clients and connectors, after the first list of bugs was made.

**How it showed.** After `CACHE TABLE`, new queries read fresh rows under the columns of that time. After a rename and a new column of the old name, `SELECT price` gave the old column.

**Cause.** Spark resolves a name to a cached relation if the tables' ids are equal, and the plugin gave the table's id alone.

**Fix.** The id includes the catalog's and the schema's.

**Test.** `SparkLongIT.aCachedTableIsReadUnderItsPresentSchema`.

**Cost.** None known.
