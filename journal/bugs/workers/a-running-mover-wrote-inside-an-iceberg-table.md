# A running mover wrote inside an Iceberg table

Date: 2027-01-06. Area: workers. Status: fixed. Ids: E28.

Bug E28. Found by an independent test of suspected faults.

**How it showed.** An Iceberg table was created above a file store. A new mover refused to write, but a minute later a running one still handed rows off.

**Cause.** A location that had passed the check was trusted for the life of the process.

**Fix.** A local location is checked before each hand-off. A check that takes requests, or that reads an attached table, is trusted for 10 s.

**Test.** `AttachedTableTest.aLocationThatHasPassedIsRefusedOnceATableIsCreatedAboveIt`.

**Cost.** A listing for each directory above the store, that often; not measured.
