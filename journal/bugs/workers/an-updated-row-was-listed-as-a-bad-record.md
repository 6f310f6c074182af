# An updated row was listed as a bad record

Date: 2027-01-09. Area: workers. Status: fixed. Ids: rows/46.

**Found by** a second independent test of rows.

**How it showed.** A publisher was killed after it had set a record aside. The record later became a row. Once that row died, `bad-records` listed it, so ingesting the list doubled or revived it.

**Cause.** Any death of its origin counted as proof that the record had been set aside.

**Fix.** A publisher's files say so in their names, and only the deaths that publishers have saved count for them.

**Test.** `BadRecordsIT.aKilledPublishersRecordThatBecameARowIsNotListedOnceItDies`.

**Cost.** None.
