# PyIceberg lost -0.0 under IN

Date: 2027-01-09. Area: queries. Status: fixed. Ids: engines/10.

Found by an independent test of the engines.

**How it showed.** `delta IN (0, 7)` missed the rows that `delta = 0` found, as on a plain Iceberg table.

**Cause.** Arrow's `is_in` compares bits.

**Fix.** While a table holds `-0.0`, Python callers get a message in place of a name mapping. PyIceberg parses that only when it reads a file by itself, so Polars, which calls through it, is not refused. The header that lifts Trino's refusal lifts this one.

**Test.** `test_evolved.py`.

**Cost.** Every PyIceberg scan of such a table fails until the header is set.
