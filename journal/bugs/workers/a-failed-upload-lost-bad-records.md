# Bad records were published dead after their upload had failed

Date: 2027-01-09. Area: workers. Status: fixed. Ids: faults/45.

**Found by** a second independent test under faults.

**How it showed.** One slow upload failed. 415 of 600 bad records were dead with no bytes kept, and the publisher exited with 0.

**Cause.** The failure was thrown into a reader, which dropped it once its time was up. The origins had been noted all the same.

**Fix.** No origins are given out while any gathered record is unwritten, whatever became of the exception.

**Test.** `BadRecordsIT.noneDiesIfSomeCouldNotBeWritten`.

**Cost.** None.
