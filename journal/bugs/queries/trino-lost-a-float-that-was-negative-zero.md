# Trino lost a float that was -0.0

Date: 2027-01-06. Area: queries. Status: fixed. Ids: B46.

Bug B46. Found by the differential test.

**How it showed.** With its default settings, Trino 483 lost the rows of a join on a `float` that is `-0.0`.

**Cause.** Its `IN` over two to seven values switches on the bits of a `REAL`, and its dynamic row filter turns the other side of a join into such a list. That happens after the connector has read the rows.

**Fix.** To write 0.0 would change a value, and to show the column as a double would change its type for every engine. So the front stops Trino [as it does Flink](flink-lost-negative-zero.md):
while a `float` column holds `-0.0`, it sets a numeric property that only Trino parses to a message. A caller that sends `fedcat-negative-zero: allow` gets the table without it.
fedcat's own connector has [a guard of its own](../../../docs/trino.md#joins-on-floats).

**Test.** `AttachedTableTest.trinoIsRefusedATableWithAFloatThatIsNegativeZeroUnlessItAllowsThat`, and `StockEnginesLongIT`.

**Cost.** Through the front, every Trino query of such a table fails until the column is widened or the header is set.
