# One publish ended the pool and the front

Date: 2027-01-07. Area: queries. Status: fixed. Ids: N167.

Bug N167. Found by an independent test with a tenant's key.

**How it showed.** A tenant published 2^35 positions that did not exist in each of 256 lanes. The shared pool then ran out of memory after each restart, and one load ended the front.

**Cause.** The cache plans all the files of a backlog before it asks the store for any record.

**Fix.** A source with more than 2^32 positions outside the cache is refused with an error before anything is planned.

**Test.** `RenderPlanTest.positionsThatNoStoreCouldHaveAreRefusedBeforeTheyArePlanned`, and the finder's script.

**Cost.** A table with a real backlog of over four billion positions has no cache, and cannot be loaded through the front, until its rows have moved to files.
