# A null array was doubted when it was sound, and believed when it was not

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/33, keyed/36.

Found by an independent test of the fixes to keyed tables.

**How it showed.** Under a full replica identity, a change of key that emptied a long array stopped the lane. Without one, a long array under `json_text()` still turned null.

**Cause.** An insert has no `before`, which was taken for the default identity. Only columns of lists were doubted.

**Fix.** The old key's delete is read, and its `before` tells the identity. Columns under `json_text()` are doubted too.

**Test.** `DebeziumRecordsIT.aNullForALongArrayInJsonIsBelievedOnlyIfTheOldKeysDeleteHasIt`.

**Cost.** None.
