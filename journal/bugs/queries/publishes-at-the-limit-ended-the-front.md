# Publishes at the limit still ended the front

Date: 2027-01-07. Area: queries. Status: fixed. Ids: N236.

Bug N236. Found by an independent test of [the fix of N167](one-publish-ended-the-pool-and-the-front.md).

**How it showed.** A tenant published 2^32 positions that did not exist in each of 24 tables, and loaded each once. A front of 256 MiB ran out of memory.

**Cause.** Each plan had 32,768 jobs, which no budget counted. All were started although the first had failed, and each kept its error.

**Fix.** A backlog's jobs are made only as they are started, and none is started once one has failed. So the memory grows only with the files that were really written.

**Test.** `CacheIT.publishedPositionsThatTheLogLacksCostLittleMemory`, and the finder's script.

**Cost.** A rendering that fails leaves more of the table's other files for the next one.
