# A dead row's inner field got Trino refused

Date: 2027-01-09. Area: queries. Status: fixed. Ids: engines/72.

Left over when the front began to apply masks to misread values.

**How it showed.** The only -0.0 of a table was inside a struct, in a deleted row. The front still refused Trino.

**Cause.** `LiveMisreads` looked only at top-level columns, in at most 16 files of the table's first store.

**Fix.** `MisreadRows` finds the rows that hold the value, at any depth, and they are compared with the file's mask. A field's search ends at its first live value, so it needs no limit on files.

**Test.** `test_refused.py`, `test_only_while_a_live_row_holds_the_value`.

**Cost.** A front reads that column once in each file whose values are all dead.
