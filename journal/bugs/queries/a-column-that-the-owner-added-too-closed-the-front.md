# A column that the owner added too closed a table to the front

Date: 2027-01-07. Area: queries. Status: fixed. Ids: E46.

Bug E46, which the fix of [E26](an-added-column-closed-the-front.md) caused. Found by an independent test of the fixes to the front.

**How it showed.** A table with attached history got a column, and then the owner's table got it too. Once the owner's new snapshot was attached, the front answered 422.

**Cause.** The column has the id 1,000,000,003 in the table's own files and 3 in the owner's, and a snapshot has one id for each column. No choice of id avoids that:
when the column is added, nobody knows whether the owner's next field will be this column or another.

**Fix.** The front lists a copy of each attached file that has such a field, with the same pages and a renumbered footer (`RenumberedFile`). Older files are listed as they are.
The copies lie in the cache under the version of the schema, so fronts share them and a restarted one finds them. Each export checks that all are present, checks
four of them in turn, and replaces what is gone or damaged. The collector deletes the copies of a schema that no retained version has.

Ids that disagree for another reason are still refused. Those can be chosen when the table is created, and mending them would copy all the history.

**Test.** `IcebergRestIT.aColumnThatTheOwnerAddedTooHasTheValuesOfBoth`.

**Cost.** Those files take their space again. They are copied at the first load after each change of the schema or of the attached snapshot, which gets 503 if that
takes over a minute. Engines skip no copy by that column's bounds in the manifest. Tables without such a column pay one listing in each round of the collector. Not measured.
