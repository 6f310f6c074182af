# A publish across an added column was not screened

Date: 2027-01-09. Area: catalog. Status: fixed. Ids: rows/02.

Found by an independent test of the rows.

**How it showed.** A column was added while a screened publish was under way. A record that did not fit it was shown, and queries failed.

**Cause.** The catalog ignored the schema that a log's publish names.

**Fix.** From level 14 on, it refuses a publish to a log with `set_aside` that names an earlier schema. The publisher screens those records again.

**Test.** `KeyedTableIT.aPublishThatWasScreenedUnderAnotherSchemaIsRefused`.

**Cost.** None.
