# The Python client gave up on a healthy catalog

Bugs N154 and N155. Found by independent tests of the clients.

**How it showed.** A commit that took over 8 s to send never got an outcome, however long the timeout, although plain HTTP over the same link was answered (N154).
And a client that could not read the clock returned *unknown* under an id that it made up from an old reading, or from none. The retry under that id was told `forgotten`, although nothing had ever been sent (N155).

**Cause.** A node could stay silent for 8 s at most, whatever was still on its way to it. And an outcome had to have an id.

**Fix.** A request gets more time by its size, as in the Java client, and that time doubles with each round too. A write that was never sent has the id `None`, so the usual loop of retries draws a new one.

**Test.** `test_a_large_commit_is_given_time_to_arrive` and `test_a_commit_that_was_never_sent_gets_a_fresh_id_when_it_is_repeated`.

**Cost.** A frozen node holds a commit of a megabyte up for 16 s before the next node is asked.

**What remains.** The Java client still returns an id from its last reading in that case. `forgotten` is then true of it: no attempt will take effect.
