# An absent column let an attachment double rows

Date: 2027-01-09. Area: catalog. Status: fixed. Ids: outside/57.

Found by an independent test of the clients and connectors.

**How it showed.** A table without a key has a column for the record's timestamp, which the lake that was fed from the same topic lacks.
`attach-iceberg --absent` passes its check, every event shows twice, and `verify` finds no duplicate. That breaks P125, P14 and P197.

**Cause.** SharedKeys and Overlaps compare all columns of a table without a key, also those that are null in the attached rows by definition.

**Fix.** They are compared by the columns that the attached table has.

**Test.** `AttachedTableIT.anAbsentColumnHidesNoOverlapInATableWithoutAKey`.

**Cost.** None.
