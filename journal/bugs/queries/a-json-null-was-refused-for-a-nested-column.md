# A JSON null was refused for a nested column

Date: 2027-01-09. Area: queries. Status: fixed.

**Found** as a lead of an independent test of statements.

**How it showed.** `INSERT ... SELECT j->'tags'` failed with `expected list<string>; found 'null'` if one document had `"tags": null`.

**Cause.** Text for a nested column is read as JSON, but only SQL's null was taken for no value.

**Fix.** `ColumnValues` takes JSON's null in a statement's row for one too.

**Test.** `GeneratedStatementsIT.aJsonNullIsNoValueOfANestedColumn`.

**Cost.** None.
