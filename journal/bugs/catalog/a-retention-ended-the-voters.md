# A retention ended the voters

Date: 2027-01-07. Area: catalog. Status: fixed. Ids: N162.

Bug N162. Found by an independent test with a tenant's key, on the default secured set-up.

**How it showed.** A tenant created and dropped a table of 32,768 columns and ten logs, ten times under one name. A request for its retention then ended two voters of three with `OutOfMemoryError`.

**Cause.** A retention names every field of every retained version. History lies on disk, so no budget of the heap covered those, and the limit on replies was checked only once the answer had been built.

**Fix.** The walks for a retention and for a table's schemas report what they gather as they go. All walks together may gather a tenth of the heap. One that alone needs more gets `too_large`,
and a long one that finds no room gets `overloaded`.

**Test.** `WalkMemoryTest`, and `WideTableTest.aWalkThroughHistoryReportsWhatItGathersBeforeItHasItAll`. They test the two halves, which did not exist before. The finder's script tests the whole.

**Cost.** With a heap of 1 GiB, a table whose retained versions name over about 700,000 fields and manifests is not collected until the horizon has passed some of them.
