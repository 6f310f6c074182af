# The Spark plugin decoded a renamed column with the type of its successor

Date: 2027-01-06. Area: queries. Status: fixed. Ids: B2.

Bug B2. Found by an independent test of the queries.

**How it showed.** `price decimal(12,2)` was renamed, and a `price decimal(14,4)` was added. Selecting both gave 1234.00 for 12.34. Other pairs of types, and a swap of names, failed.

**Cause.** The plugin asked for columns under their present names. Spark picks a file's fields by id, but finds the type to decode each as by the name that it has in the file.

**Fix.** It asks for each column under the name that this file has for its id, or under a name that the file lacks.

**Test.** `SparkLongIT.aRenamedColumnKeepsItsTypeWhenAnotherTakesItsName`.

**Cost.** None.
