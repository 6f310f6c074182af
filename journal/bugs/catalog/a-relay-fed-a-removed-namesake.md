# A relay fed a removed voter of the same name, and a saved commit was lost

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: N62.

Bug N62. Found by an independent test of the promises.

**How it showed.** One of five voters was removed while out of reach, and added again under its name at a new address. The old process came back, unaware.
When the new one was cut off, the leader reached "it" through a voter that had missed the change. A commit was saved by two voters of five and the removed one, and the real majority then overwrote it.

**Cause.** A relayed call named its callee by name alone, so the relay dialled the address that it knew. And no node checked whom a Raft message was for.

**Fix.** A relayed call carries the callee's host and port, and the relay refuses unless it knows that very voter. A node also refuses a Raft message whose addressee is not itself, address included.
That covers a stale entry of `routes`, which goes by name too. Both only drop messages, which Raft and the gate allow anywhere.

**Test.** `PeersTest.aRelayDoesNotPassACallToARemovedVoterOfTheSameName`, `RaftInboxTest.aVoterDoesNotAnswerForAnotherOfItsName`.

**Cost.** A voter that has missed a change cannot relay to the new voter. The peer protocol is now `fedcat-peer-3`, so nodes of this release and of the one before do not talk.
