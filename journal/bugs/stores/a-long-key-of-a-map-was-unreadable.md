# A map with a long key could be written, but not read

Date: 2027-01-09. Area: stores. Status: fixed. Ids: inputs/52.

Found by an independent test of inputs.

**How it showed.** An ingest stored a map with a key of 60,000 characters. Queries and the hand-off then failed.

**Cause.** The JSON parser's limit on names was still its default of 50,000.

**Fix.** It is that of a row. A long text gets a parser of its own, so that its keys are not remembered.

**Test.** `JsonRecordsTest.readsAMapWithALongKey`.

**Cost.** None.
