# Long values that PostgreSQL left out were lost or guessed

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/03, keyed/04, keyed/05, keyed/20, keyed/25.

Found by an independent test of keyed tables, on the real Debezium.

**How it showed.** A change of key nulled long values. The placeholder was stored for a `bytea` and under `json_text()`, and made a bad record in a struct. Long arrays of some types turned null. An update was completed from before a record that had been set aside.

**Cause.** Placeholders were sought after a column's type and format had applied. Whatever row the key had was taken for the one before the update, and no row for nulls.

**Fix.** The guide asks for `REPLICA IDENTITY FULL`, with which nothing is left out. Without it, placeholders are found in the raw value. A change of key takes its values from the row that its delete killed in the same round.
A key is marked when one of its rows is set aside. A record whose value cannot be known is a bad one that names the setting: its row is missing or stale, or it has a null where that row has a long array.

**Test.** In `DebeziumRecordsIT`: `aPlaceholderIsFoundWhateverTheColumnsTypeAndFormat`, `aChangeOfKeyKeepsItsLongValueOrStopsItsLane`, `aNullForALongArrayIsBelievedOnlyBesideTheEarlierRow` and `aBadRecordNeitherStopsACompletionNorLetsAStaleRowComplete`.

**Cost.** Without that setting, an update with a null array reads its earlier row, and truly emptying a long array stops the lane.
