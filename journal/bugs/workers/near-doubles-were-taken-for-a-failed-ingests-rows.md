# Near doubles were taken for a failed ingest's rows

Date: 2027-01-09. Area: workers. Status: fixed. Ids: inputs/65.

**Found** by an independent test of the clients and connectors.

**How it shows.** An ingest of readings whose time is a `double` fails after its first batch. A column is added. The next file has only new rows, but is refused, and told to take out the rows that the table has. 59b5f621 takes it.

**Cause.** `Overlaps.Rows.haveOneOf` compares every `double` as a `float` once the schema's id differs from the failed ingest's, although no column was widened. A `float` holds a time in seconds since 1970 only to 128 s.

**Fix.** Only a column whose field a widening has set since the ingest's schema is compared so. Attaching a log again sets its fields in the same way, and can only refuse more.

**Test.** `RepeatedInputsIT.aDoubleThatWasNeverAFloatIsComparedWhole`.

**Cost.** None.
