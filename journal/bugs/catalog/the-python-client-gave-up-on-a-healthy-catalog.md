# The Python client gave up on a healthy catalog

Date: 2027-01-07. Area: catalog. Status: fixed. Ids: N154.

Bug N154, and an attempt at E48. Found by independent tests of the clients.

**How it showed.** A commit that took over 8 s to send never got an outcome, however long the timeout, although plain HTTP over the same link was answered (N154).
And a client that could not read the clock returned *unknown* under an id that it made up from an old reading, or from none. The retry under that id was told `forgotten`, although nothing had ever been sent (E48).

**Cause.** A node could stay silent for 8 s at most, whatever was still on its way to it. And an outcome had to have an id.

**Fix.** A request gets more time by its size, as in the Java client, and that time doubles with each round too.

**Test.** `test_a_large_commit_is_given_time_to_arrive`.

**Cost.** A frozen node holds a commit of a megabyte up for 16 s before the next node is asked.

**The fix of E48 was undone.** It gave a write that was never sent the id `None`. An independent test then showed a job that kept this first id: each retry drew a new one, so one was
*refused* after another had been saved. That is a wrong answer, and worse than a needless *unknown*. `test_a_commit_that_was_never_sent_still_has_an_id_under_which_to_repeat_it` guards against it.
Both clients again return an id from their last reading. `forgotten` is true of it: no attempt will take effect.

Two other ways were weighed, and not built. Raising an error where nothing was sent would break the promise that a commit without a majority ends as *unknown*, and end every job that loops on that.
A client could swap its stale id for a new one, but another process may have been given the stale one, and then both could take effect.
A job avoids the bug by taking its id from `new_request_id()`, which fails rather than guess.
