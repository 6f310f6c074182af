# A column that was added again after a restore read the lost column's values

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: E39.

Bug E39. Found by an independent test of the fixes to ingest.

**How it showed.** A string column was added after the backup, and ingested into a log. After the restore it was added again as a long,
before any publisher had run. Every query of it then failed on the old records.

**Cause.** An ingest stamps its records with the highest column id, and readers hide later columns. A restored catalog gives out the
ids of lost columns again.

**Fix.** The stamp also has the schema's id, which no restore reuses. Readers hide a column that was added under a later schema.

**Test.** `LogStoreContract.aColumnThatGetsALostColumnsIdAfterARestoreDoesNotShowItsValues`.

**Cost.** Each ingested record is up to 17 bytes longer. To show the old values on purpose, remap the column. Other producers' records have
no stamp.
