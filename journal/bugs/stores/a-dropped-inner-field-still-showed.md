# A field that an owner had dropped from a struct still showed

Date: 2027-01-08. Area: stores. Status: fixed.

Found by an independent comparison with PyIceberg. No release had the bug.

**How it showed.** The owner of an attached table dropped `s.b`. The table's struct still had `b`, and `fedcat sql`, the SQL server and the front showed its old values. docs/lake.md promises null.

**Cause.** Inner fields are read by name. The attachment refused one that was renamed or replaced, but told readers nothing of one that was dropped.

**Fix.** The snapshot's pointer lists such fields among the names that belong to no field, and the mended footer gives them a name that no struct can have.
A refusal was the other option. One for the table's present fields would miss a later `add-field`, and one for all fields would refuse every lake that ever dropped one.

**Test.** `test_lake.py`, `test_an_inner_field_that_its_owner_has_dropped_is_null`. The same steps failed by hand without the fix.

**Cost.** A few bytes of the pointer for each such field.
