# A change of key stores the placeholder

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/61.

Found by an independent test of the fixes to keyed tables and trimming.

**How it showed.** Under the default replica identity, a row with a long text gets another key. If the table's row has a null there, as in a column that was added later, the new row shows __debezium_unavailable_value. b23ec63d does not.

**Cause.** `LiteralPlaceholders` takes the null in the `before` of a delete that has only the key for the earlier value.

**Fix.** A null in a delete's `before` is no sign that the placeholder is a value.

**Test.** `DebeziumRecordsIT.aNullInTheOldKeysDeleteDoesNotMakeThePlaceholderAValue`.

**Cost.** An update that changes the key, and at once turns a null into the placeholder's very text, leaves the null. Its records can be the same.
