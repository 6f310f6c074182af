# The client's tests failed on a crowded machine

Date: 2027-01-09. Area: catalog. Status: fixed. Ids: K53.

Found by a run of the tests at a load of 200. Which two tests had failed was not recorded.

**How it showed.** `BackOffTest`, `OwnCatalogTest` and `BesideAHealthyCatalogTest` ran three times each, with and without the fix, as 18 JVMs on one busy core.
All nine without it failed, and always in the first test of their class.

**Cause.** A JVM's first call loads Vert.x, Netty and Jackson, and that counted against the test's timeout. Such a test took up to 51 s.

**Fix.** `WarmClient` makes the first calls before those classes. No test's limit has changed.

**Test.** The nine JVMs with the fix passed in that same run. CI does not starve them.

**Cost.** None.
