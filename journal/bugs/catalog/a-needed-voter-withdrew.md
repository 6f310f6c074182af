# A voter withdrew although a change of voters needed it

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: D9.

Bug D9. Found by an independent review of the nodes.

**How it showed.** One of two voters had a slow disk, and withdrew while a third was being added. The others held election after election. And a voter that had withdrawn before a fourth was added stayed out when the fourth died.

**Cause.** It counted one majority of all the voters that its own log named. Raft needs one on each side of a change, and a withdrawn voter hears of no change.

**Fix.** A `HEALTH` answer also says where its sender's log ends and who the voters are by it. A voter withdraws only if the others make a majority on each side of its own voters and of the best log's.
The time allowed for an election goes by the same sets. This only drops messages and stretches timeouts, on which no vote, commit or read rests.
`Auditor` and `LeaderProbeReply` count a majority of both sides together. One side contains the other, so they never ask for more than Raft does.

**Test.** `StallDetectorTest.aVoterThatOneSideOfAChangeNeedsNeverWithdraws` and `aVoterThatHasMissedAChangeGoesByTheBestLogToo`.

**Cost.** The answer is longer by the list of voters. The peer protocol is now `fedcat-peer-3`, so nodes of this release and of the one before do not talk.
