# A leader with a slow processor kept the lead

Date: 2027-01-09. Area: catalog. Status: fixed. Ids: K37.

Found in runs under overload, and then shown by letting a leader run for 10 ms in every 100.

**How it showed.** It still led after 40 s, and every write waited for it, while the two other voters had time to spare.

**Cause.** Followers replace only a leader that falls silent, and their tolerance grows with its pauses. Voters compared their disks, but not their processors.

**Fix.** Each voter tells the others its strain, and a leader whose strain stays far above a majority's hands over to the least strained. [The decision](../../decisions/a-slow-leader-hands-over.md) has the rule.

**Test.** `StarvedNodesLongIT.aStarvedLeaderHandsOverToAVoterThatHasTime` and `SlowLeaderDetectorTest`. A leader that is never paused, but applies slowly, is covered only by the second.

**Cost.** A timer of 10 ms on the peer loop, and a byte at the end of each answer about health. A voter of an earlier release sends none, and is not chosen.

**Not changed.** If the leader is lost while a voter catches up, [commits wait for that voter](../../decisions/a-new-leader-and-a-slow-follower.md).
