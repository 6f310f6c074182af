# A source's text was taken for Debezium's placeholder

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/82.

Found by reading the code.

**How it showed.** An update to that text kept the earlier one, and an insert of it was a bad record.

**Cause.** Every such value counted as left out.

**Fix.** It is the source's own if the `before` of the change has the value that the table's row has, since Debezium then completes the change by itself. So it is in an insert of a topic that no header marks as a change of key. The record is still published dead, with a row from the edit, so readers need no change.

**Test.** `DebeziumRecordsIT.thePlaceholdersTextIsAValueBesideTheEarlierValue`, and `DebeziumLongIT` for the insert.

**Cost.** Such a record is read again.
