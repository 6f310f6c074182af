# A removal counted on a voter that stored nothing

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: D15.

Bug D15. Found by an independent test of the nodes.

**How it showed.** After separate restores and vouches, one voter was far ahead in a history that the others did not share. The removal of another voter was begun, and nothing was saved from then on.

**Cause.** The leader counted every voter that answered heartbeats and was cleared.

**Fix.** It counts a voter only if that has stored an entry of the leader's term, and gives one that lags three seconds for it. The refusal names the others.
Likewise, a voter with a slow disk does not withdraw on the strength of one whose log ends in an earlier term than its own. Both only refuse or wait.

**Test.** `RecoveryTest.aChangeOfVotersDoesNotCountOnOneThatIsFarAheadInAnotherHistory`.

**Cost.** A change is refused while a voter that it needs is still copying a snapshot from a new leader.
