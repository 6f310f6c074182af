# A record with both the key and the path `m.ts` failed under a format

Date: 2027-01-09. Area: stores. Status: fixed. Ids: K46.

Found by a check of the promises.

**How it showed.** It was a bad record, though the manual lets the key win.

**Cause.** Under a format, both counted as values of the path.

**Fix.** The key wins there too.

**Test.** `JsonRecordsTest.aKeyGoesBeforeItsPathUnderAFormatToo`.

**Cost.** None.
