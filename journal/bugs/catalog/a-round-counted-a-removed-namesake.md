# A read replica counted a removed voter of the same name, and served a stale cut

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: N63.

Bug N63. Found by an independent test of the promises.

**How it showed.** A voter was removed while out of reach, and added again under its name at a new address. A partition then left the old process with the leader and a read replica.
The replica served cuts that lacked a commit which the majority had saved, until the old leader stepped down.

**Cause.** A round counted answers by name. The replica had also been told of the old process as a follower.

**Fix.** A leader's answer names its voters with their addresses, and rounds count an answer under the member that was asked. So the majority of a round is one of the leader's own voters, as its argument always assumed.
A replica now [believes a voter's role](../security/a-replicas-certificate-was-sent-the-operators-key.md) only of a node that it asks as a voter.

**Test.** `ReplicaRoundTest.aRemovedVoterDoesNotCountAsTheOneThatHasTakenItsName`. The simulation runs the changed rounds.

**Cost.** A leader's answer in a round is longer by the addresses, which was not measured. The peer protocol is now `fedcat-peer-3`, so nodes of this release and of the one before do not talk.
