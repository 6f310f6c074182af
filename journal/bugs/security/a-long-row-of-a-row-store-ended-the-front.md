# A long row of a row store ended the front

Date: 2027-01-09. Area: security. Status: fixed. Ids: queries/94.

Found by reading the fix of N238, and shown by a script.

**How it showed.** A tenant put a value of 200 MiB into its own SQLite lane. One load of that table ended a front of 192 MiB.

**Cause.** A reader held a row before it could count it.

**Fix.** A reader takes no row of over an eighth of its heap, or of over three bytes for each character that it would take from a log. SQLite is given that as its limit for a value,
and the values are added up as they come. PostgreSQL is asked for the longest row of each page, as before, and a longer one is not fetched. The error is no sign of missing data.

**Test.** `SqlStoreContract.aRowThatIsLongerThanTheHeapFailsOnlyItsScan`.

**Cost.** Below a heap of 512 MiB, some rows that an ingest takes need a larger reader.

**What is left.** The owner of a PostgreSQL database can still make another result long, such as a field's name. The driver's `maxResultBuffer` would bound that,
but its code seems to clear the count only after a simple query, so that a sound connection would fail in the end. It was taken out again, untried.
