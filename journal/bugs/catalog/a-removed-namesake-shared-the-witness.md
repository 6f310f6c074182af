# A removed voter of the same name shared the witness

Date: 2027-01-07. Area: catalog. Status: fixed. Ids: N151.

Bug N151, a sibling of [N62](a-relay-fed-a-removed-namesake.md). Found by reading.

**How it showed.** It was not staged on real nodes. A voter is removed, and added again under its name at other ports of the same host. If the old process still runs, both write one witness file, under one generation.
The old one can then put back promises that the new one has outgrown. Had the new voter's disk gone back too, it would have believed that disk, and could have helped to elect a leader that lacks a saved commit.

**Cause.** The file goes by the cluster and the name, and its contents named no owner.

**Fix.** A witness holds a checksum of its member's name and address, and another member's witness counts as absent. Each write replaces the whole file, so a voter finds either its own last promises or none.
Finding none is the case of a reboot, which the gate's argument and the simulation cover at any moment. Nothing else in the gate changes.

**Test.** `WitnessTest.whatARemovedVoterOfTheSameNameWroteIsNotBelieved`.

**Cost.** A voter whose witness was overwritten waits for all the others at its next start, as after a reboot. So does every voter once, if earlier code wrote its witness.
