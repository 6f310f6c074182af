# A commit that was sent without a majority applied later

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: D12.

Bug D12. Found by an independent check of the promises.

**How it showed.** Both followers were frozen, and only then was a commit sent. It got 503, and took effect when they returned.

**Cause.** A leader appends to its log until it notices that it has lost its majority.

**Fix.** Every write passes the read barrier on the node that took it, before it is forwarded. A round on the leader would let a forwarded write wait at a frozen leader.
Rounds are unchanged, and the barrier can only delay or refuse a write, so no argument about safety changes. A write does not count as a read for `MoverRateLimiter`.
A 503 still means unknown, since the majority can go just after the round.

**Test.** `NoMajorityIT.aCommitThatIsSentWithoutAMajorityDoesNotApplyWhenOneReturns`.

**Cost.** Each write takes one more round trip, which it shares with the node's reads. A node that lags refuses writes, as it does cuts. Neither was measured.
