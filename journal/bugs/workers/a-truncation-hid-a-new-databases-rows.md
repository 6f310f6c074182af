# A truncation hid a new database's rows

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/35.

Found by an independent test of the fixes to keyed tables.

**How it showed.** After a truncation, records of a database with lower positions vanished without a word.

**Cause.** Every record below the truncation counted as outdated.

**Fix.** It is set aside, unless it lies in another lane in the truncation's own round. `--forget-deletes` forgets the truncation.

**Test.** `DebeziumRecordsIT.aRecordThatArrivesAfterAHigherTruncationIsKept`.

**Cost.** None.
