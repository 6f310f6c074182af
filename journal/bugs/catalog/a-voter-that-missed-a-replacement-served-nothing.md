# A voter that missed a replacement served nothing

Date: 2027-01-09. Area: catalog. Status: open. Ids: suspects/31.

Found by an independent test of the catalog.

**How it showed.** n3 replaced n2 while n0 was paused or down. Then n1 died and n0 came back. The majority of n0 and n3 saved nothing in 90 s.

| Cause | Fix |
|---|---|
| With security, n0 believes n3 only if its `peers` name it, and it read those only when it started | It follows its file |
| A restarted n0 asked only the nodes that it knew of to confirm its witness | It also asks whoever sends it Raft messages that pass that check |

The second is as safe as a longer list of `peers`, and the simulation's walks have always listed every node.

**Test.** `VotersOnlyTest.itHearsAVoterThatWasAddedToItsFileAfterItStarted` and `ChangingVotersTest.aVoterThatSleptThroughAChangeResumesWithTheNewcomerAlone`.

**Still open.** With security, the two wait until n0's `peers` are updated, which the guide asks for after each change. Nothing else tells n0 that n3 is no read replica, which must not write its log.
A change would have to carry a voter's signature. That was not tried.
