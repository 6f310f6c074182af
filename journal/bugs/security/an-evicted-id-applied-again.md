# An id that the budget had pushed out applied again

Date: 2027-01-06. Area: security. Status: fixed. Ids: N9.

Bug N9. Found by an independent test of the fixes to the catalog's budgets.

**How it showed.** A job's later requests pushed out the outcome of its commit. Its own retry was `forgotten`, but an operator who sent the same
request under the same id had it saved a second time.

**Cause.** The budget raised only the owner's boundary of forgotten ids, and a request was compared with its sender's boundary.

**Fix.** `EvictedIds` keeps a hash of each id that is pushed out, for all principals together, and an id that matches is `forgotten`. One boundary for
all would have let a flood stop everybody's new requests. When the hashes outgrow their share, those older than 30 s give way to such a
boundary. Outcomes that are still remembered are not affected by it.

**Test.** `BudgetTest.anIdThatTheBudgetPushedOutIsForgottenForEveryPrincipal`.

**Cost.** Four bytes for each evicted id, in memory and in snapshots: an eighth on top of the outcomes' budget, or what the last 30 s need. A new id can be
answered `forgotten` if its 32-bit hash matches one from the same quarter of a second, or if it is first sent over 30 s after its reading during a
flood. Speed was not measured.
