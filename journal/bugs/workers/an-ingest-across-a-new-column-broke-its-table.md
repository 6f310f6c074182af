# An ingest across a dropped and added column made its table unreadable

Date: 2027-01-06. Area: workers. Status: fixed. Ids: E9.

Bug E9. Found by an independent test of the rows.

**How it showed.** A column was dropped, and added with another type, while an ingest waited for its rows to be published. The ingest succeeded.
Queries then failed, and the lane stopped.

**Cause.** A mark hides a new column only in the records that had been published when it was added.

**Fix.** An ingest's stamp names the table and its highest column id. For that table, a later column reads as null in the record, unless it was remapped
or attached on purpose.

**Test.** `RepeatedIngestIT.recordsThatArePublishedAfterAColumnChangedItsTypeStillFit`.

**Cost.** The [stamp](a-repeated-ingest-went-by-values.md). Other producers' records have none, and read as before.
