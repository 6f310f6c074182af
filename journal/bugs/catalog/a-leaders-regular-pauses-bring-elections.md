# A leader's regular pauses bring elections

Date: 2027-01-09. Area: catalog. Status: fixed. Ids: K30, nodes/60.

Found in [a run with a million tables](../../runs/estate-million-at-ba963e03.md), and then shown by freezing an idle leader for 250 ms every 20 s.

**How it showed.** Each of three pauses brought an election. The next commit was saved within 0.4 s each time.

**Cause.** Followers doubt a leader after 50 ms, or twice a recent pause, which they half forget in 3.5 s.

**Fix.** A follower notices when a leader that was replaced for its silence answers after all. If the pause was shorter than two election timeouts, it then waits twice as long as that, up to two timeouts.
It half forgets this in five minutes, and each like pause renews it. So only the first pause brings an election.

**Test.** `LeaderFailureDetectorTest.onlyTheFirstOfALeadersRegularPausesBringsAnElection`. On real nodes, one of three pauses brought an election.

**Cost.** For some minutes after a needless election, replacing a frozen or cut-off leader takes up to 0.6 s instead of 0.05. A dead one is still replaced at once, since its connections close.
[An earlier trial](../../decisions/quick-elections.md#needless-elections) was removed for that cost.
