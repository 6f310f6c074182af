# A path through `payload` nulled the other columns

Date: 2027-01-09. Area: stores. Status: fixed. Ids: keyed/51.

Found by an independent test of keyed tables.

**How it showed.** One column of a Debezium table was mapped to `payload.ts_ms`. All others then read as null.

**Cause.** `payload` stood for the record itself only if no path began with it.

**Fix.** It always does, and a path may begin with it or not.

**Test.** `DebeziumRecordsIT.aPathThroughThePayloadHidesNoOtherColumn`.

**Cost.** None.
