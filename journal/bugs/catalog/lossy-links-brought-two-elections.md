# Lossy links brought two elections

Date: 2027-01-09. Area: catalog. Status: fixed.

**Found by** a whole run of CI at 94367829. The same test had passed in the run before, and the code of elections had not changed.

**How it shows.** `NeedlessElectionsLongIT.votersWhoseLinksLosePacketsKeepTheirLeader` saw two new terms among three voters in 20 s, and allows one. Its commit afterwards was saved.

**Cause.** The nodes' logs have both followers losing sight of the leader at once, and one standing after 579 ms and, 2.4 s later, after 574 ms. The test delays a link by up to 600 ms.
So we infer that two such delays overlapped twice, and that the longer wait after [a needless election](a-leaders-regular-pauses-bring-elections.md) does not outlast them.

A follower waited at most 600 ms, and that limit faded at once. A double loss is a silence of exactly 600 ms, and cold timers usually spend the one election that the test allows.
In a model of the test's schedule, 0% of runs failed with 0.3 ms of jitter, 2% with 3 ms and 12% with 10 ms.

**Fix.** After a silence of 180 to 900 ms that ended by itself, a follower waits at least 750 ms for the next 5 s. The model then failed none of 4,000 runs.
On real nodes, a forced overlap brought an election 9 times in 20 before, and never after. Replacing a frozen leader just after such losses took 0.75 s in place of 0.6 s. These figures are from the review of 9929a886 that proposed the fix.

**Test.** That one, unchanged, and `SuspicionTimeoutTest`.
