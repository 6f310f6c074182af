# Lossy links brought two elections

Date: 2027-01-09. Area: catalog. Status: open.

**Found by** a whole run of CI at 94367829. The same test had passed in the run before, and the code of elections had not changed.

**How it shows.** `NeedlessElectionsLongIT.votersWhoseLinksLosePacketsKeepTheirLeader` saw two new terms among three voters in 20 s, and allows one. Its commit afterwards was saved.

**Cause.** The nodes' logs have both followers losing sight of the leader at once, and one standing after 579 ms and, 2.4 s later, after 574 ms. The test delays a link by up to 600 ms.
So we infer that two such delays overlapped twice, and that the longer wait after [a needless election](a-leaders-regular-pauses-bring-elections.md) does not outlast them.

**Fix.** None was tried. A longer wait there slows every failover that follows, and needs a whole run of the timed checks.

**Test.** That one, which shows it only rarely. It is unchanged, so it can fail CI.
