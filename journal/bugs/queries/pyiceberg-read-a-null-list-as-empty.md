# PyIceberg read a null list or map of structs as empty

Date: 2027-01-09. Area: queries. Status: fixed. Ids: K13, engines/02.

Found by independent tests of the engines.

**How it showed.** Through the front, as on a plain Iceberg table, such a null came back as `[]` or `{}`.

**Cause.** PyIceberg's `ArrowProjectionVisitor` builds the list again from its offsets, which have no nulls. No encoding avoids that. It gives a null only for a file that lacks the column.

**Fix.** Writers note the columns that hold such a null at any depth, as they note -0.0. The front refuses PyIceberg while a live row holds one, unless it sends `fedcat-null-lists: allow`.
Polars is not refused. Earlier files are judged [as for times](flink-found-another-row-for-a-time.md).
A refusal of only the scans that select the column [did not work](stock-engines-keep-faults-of-their-own.md).

**Test.** `test_refused.py`, `test_only_while_a_live_row_holds_the_value`.

**Cost.** PyIceberg's sound scans of such a table need the header.
