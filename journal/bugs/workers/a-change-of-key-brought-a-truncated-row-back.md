# A change of key brought a truncated row back

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/96.

Found by an independent test of the fixes to keyed tables.

**How it showed.** After a `TRUNCATE`, one transaction inserts a key that the table had, and changes that key. The truncation lies in another partition, and is published between the two. The truncated row returns, and the delete is listed as a bad record. The key need not be deferrable. The records are written by hand, in the form that Debezium sends.

**Cause.** The insert displaced that row. `DisplacedRows.Rows.restore` gives it back without comparing its order with the last truncation.

**Fix.** A mark has the highest order of a key's displaced rows, or of the truncation that they had outlasted. After a higher truncation, the delete empties its key.

**Test.** `DebeziumRecordsIT.aChangeOfKeyGivesNoTruncatedRowBack`.

**Cost.** One more mark for each displaced row.
