# An ingested null read as a field of another column

Date: 2027-01-09. Area: stores. Status: fixed. Ids: inputs/53.

Found by an independent test of the clients and connectors.

**How it showed.** A log has a struct `route`, and a column `origin` that is mapped to route.origin. A row with a route and an explicit null origin is
ingested. From the log, its origin reads as the struct's field. From the row store, it reads as null. That breaks P83 and P130 (what `sql` prints is
read back).

**Cause.** JsonRecords.encode leaves out the key of a null if its field is a plain path, so the reader follows the path into the other column.

**Fix.** It is written for any path with a dot.

**Test.** `JsonRecordsTest.aWrittenNullIsNotReadFromAnotherColumnOnItsPath`.

**Cost.** None.
