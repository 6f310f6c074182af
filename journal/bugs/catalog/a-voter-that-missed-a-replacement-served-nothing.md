# A voter that missed a replacement served nothing

Date: 2027-01-09. Area: catalog. Status: fixed. Ids: suspects/31.

Found by an independent test of the catalog.

**How it showed.** n3 replaced n2 while n0 was paused or down. Then n1 died and n0 came back. The majority of n0 and n3 saved nothing in 90 s.

| Cause | Fix |
|---|---|
| With security, n0 believes n3 only if its `peers` name it, and it read those only when it started | It follows its file |
| A restarted n0 asked only the nodes that it knew of to confirm its witness | It also asks whoever sends it Raft messages that pass that check |

The second is as safe as a longer list of `peers`, and the simulation's walks have always listed every node.

**Test.** `VotersOnlyTest.itHearsAVoterThatWasAddedToItsFileAfterItStarted` and `ChangingVotersTest.aVoterThatSleptThroughAChangeResumesWithTheNewcomerAlone`.

## With security and an old file

That left the two waiting until n0's `peers` were updated, and [the promise check](../../runs/the-promise-check-at-3ab93d18.md) failed on it. Nothing else told n0 that n3 is no read replica, which must not write its log.

**Fix.** Each voter signs, with its certificate's key, who the voters are at the end of its log. Voters keep the latest such word of every signer in `gate/introductions`, and show them to each other once a second.
A leader gives a newcomer its own before it answers the add. When nobody whom n0 can reach knows n3, n0 looks in what n3 has shown for a chain of signatures from a voter that it knows.

| A certificate gains nothing, since | Test in `IntroductionsTest` |
|---|---|
| a word counts only under the certificate of the voter whom it names as its signer | `aReplicaGainsNothing...` and the three after it |
| it must be later than all that n0, or any node that answers n0, knows. So none brings back a voter whose removal is known | `aRemovedVoterIsNotHeard...` |
| an empty disk, for which every word is later, takes none | the same |

A voter that has missed both the admission and the removal of a node, and can reach nobody who knows better, believes that node. It has always believed a voter whose removal it missed.

**Not chosen.** A mark in voters' certificates would need new ones in every cluster, and would outlive a removal. Asking the stranger for its proof would let any replica make a voter dial any address. A signature in the log needs a format level.

**Test.** `VotersIT.withSecurityItBelievesTheNewcomer...`, and the promise check with its seed 2201.

**Cost.** With security, about 700 bytes for each signer, of at most 32, between any two voters each second, and a small synced file at each election. An answer to `VOTERS` ends in a position, which earlier releases do not read.
An earlier release signs nothing, and a word lapses with its signer's certificate. Then `peers` must be updated, as the guide asks anyway.
