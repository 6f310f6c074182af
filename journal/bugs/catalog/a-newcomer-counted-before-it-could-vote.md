# A newcomer counted before it could vote

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: D2.

Bug D2. Found by an independent test of the nodes, and by the check of the promises.

**How it showed.** With one voter of three dead, its replacement was paused for 2 s while it was being added. Nobody was ever elected again. The same happened when a sole voter was killed
while it added a second. And a rebooted voter that lagged a little behind a busy leader was never cleared.

**Cause.** The library counts a newcomer once it is within 1,000 entries of the leader. But an empty disk casts no vote until it is cleared, and only a leader can clear it.
Each counted round also raised the gate's floor, so a node that lagged by one round never reached it.

**Fix.**

- `NewcomerHold` keeps the library in its stage of catching up, which feeds a node without counting it, until the newcomer reports that it is cleared.
- A later counted round may only lower the floor.
- A change is refused unless a majority of the voters after it are live *and cleared*, and the refusal names the others.

**Why it is safe.** The hold and the refusal only delay or prevent a change, and the simulation's walks already assumed the hold.
The floor exists to cover what the voter's *earlier processes* acknowledged. Those had ended before any round of this process began, so the floor of the opening covers all of it, and so does that of each counted round.
The lower of two such floors is still one of them. The old rule could already clear a node on the same floor, whenever the later rounds were lost or did not count.
What this process acknowledges is on its disk, whose position the floor never falls below. The least term and a known loss are untouched, and the witness is written as before.

The written cases of the simulation pass with this gate, and so did 34,500 random walks: 3,000 for each of one to five founders, as many again with voters that change hosts, and 4,500 with read replicas.

**Test.** Both tests of `NewcomerTest`, and `WitnessTest.laterRoundsDoNotRaiseTheFloorOfAVoterThatLags`.

**Cost.** Adding a voter takes at least one election timeout, since the library looks at the hold only that often. A newcomer that answers and is never cleared holds up other changes until it is stopped.
Every change asks the voters once more. None of this was measured.
