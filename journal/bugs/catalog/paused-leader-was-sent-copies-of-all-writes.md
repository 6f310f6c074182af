# A leader that paused once was sent a copy of every write that waited

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: N14.

Bug N14. Found by CI, where a test failed now and then.

**How it showed.** `WriteRoutingLongIT.aLeaderThatIsWorkingThroughAQueueIsNotSentCopies` counted 550 requests for 296 writes.

**Cause.** The Java client copied each write to another node once its own node had decided nothing for 100 ms. One slow sync or collection therefore doubled or tripled all that waited, although every copy ends up at the same leader.

**Fix.** `WriteCopyGate` lets one waiting write go to another node in each such interval. The rest follow when that write gets its outcome elsewhere: at once if another node leads, and otherwise if their own node stays silent. The test that failed is unchanged.

**Test.** `WriteRoutingLongIT.aLeaderThatPausesOnceIsNotSentCopiesOfAllThatWaits` makes the pause certain. Without the fix it counted 123 requests for 43 writes. `WriteCopyGateTest` has the rules.

**Cost.** When a leader freezes, all but a few of a client's writes reach its successor one round trip later. When the leader is only out of the client's reach, they wait one more interval. Neither was measured.
