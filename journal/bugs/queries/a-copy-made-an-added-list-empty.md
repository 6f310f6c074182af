# The front's copy made an added list empty in PyIceberg

Date: 2027-01-09. Area: queries. Status: fixed.

Found by reading PyIceberg's projection.

**How it showed.** After a column of type `list<struct<x: int>>` was added to a small table, PyIceberg gave `[]` for it in earlier rows.

**Cause.** The front's converted copies had the column, full of nulls, [which PyIceberg loses](pyiceberg-read-a-null-list-as-empty.md). It reads the originals rightly.

**Fix.** A copy leaves out such a column if it was added since. Where a copy does hold such a null, as for an added inner field, PyIceberg is refused.

**Test.** `test_refused.py`, `test_an_added_list_of_structs_is_null_in_earlier_rows`.

**Cost.** None.
