# A collector with a list of locations trimmed the records of a table that the list left out

Date: 2027-01-09. Area: workers. Status: fixed. Ids: K1.

**Found by** the project's own guide to security, which warned of it.

**How it showed.** With that table's hold lost, the collector did not wait for it, and its rows were gone.

**Cause.** It took the table for one that only names the log's identity.

**Fix.** A table whose bounds carry the checksums of this very log is believed.

**Test.** `CarefulCollectorIT.aTableThatHasReadTheLogIsWaitedForWhateverTheListOfLocationsSays`.

**Cost.** A tenant who may read a table can copy those checksums, and so stop its log's trimming despite the list, until its own table is dropped.
