# A long array in a plain string column turned null

Date: 2027-01-09. Area: workers. Status: fixed.

Found by reading the code.

**How it showed.** Without a full replica identity, an update of another column nulled it.

**Cause.** Only lists and `json_text()` columns were taken for arrays.

**Fix.** Any string column may hold one, unless the record's schema says that it is no array. So a long text that is set to null still is.

**Test.** `DebeziumRecordsIT.aNullForALongArrayInAStringIsNotBelievedButOneForALongTextIs`.

**Cost.** A resolver compares each record's schema with the last. Without schemas and a full replica identity, an update with a null string reads its earlier row.
