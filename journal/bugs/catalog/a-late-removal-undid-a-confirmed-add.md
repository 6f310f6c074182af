# A late removal undid an add that was confirmed afterwards

Date: 2027-01-07. Area: catalog. Status: fixed. Ids: N152.

Bug N152. Found by an independent test of the promises.

**How it showed.** A voter's removal went to a frozen node, and timed out. The operator repeated it elsewhere, and added the voter again. When the frozen node went on, it passed its copy on, and the voter was removed once more.
No commit was lost, but the next single fault stopped the catalog.

**Cause.** A change of the voters had no id and no condition, and the leader applied it to whatever the voters were by then.

**Fix.** A listing of the voters names an entry of the log, `as_of`. A change carries it, and the leader refuses the change if the voters have changed after that entry, unless there is nothing to do.
Every voter notes where its log last changed them, and takes a snapshot that it loads for a change. The Java client and the command list the voters first, and all their copies name that listing.
For a request without `as_of`, the node lists them itself, and then drops the request if its connection has closed.

**Test.** `VotersIT.aLateCopyOfARemovalDoesNotUndoALaterAdd`.

**Cost.** A change takes one more entry of the log. Of two changes that overlap, one is refused and must be repeated.

**What remains.** A request without `as_of` whose connection stays open, as behind a proxy, cannot be told from a new one. An add that the leader has begun goes on after its sender has given up.
[A later fix](a-late-removal-undid-an-add-that-changed-nothing.md) covers requests that find nothing to do.
