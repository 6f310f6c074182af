# A late removal undid an add that had changed nothing

Date: 2027-01-07. Area: catalog. Status: fixed. Ids: D20.

Bug D20, which [the fix of N152](a-late-removal-undid-a-confirmed-add.md) had left. Found by an independent test of that fix. Another found the mirror image.

**How it showed.** A removal timed out at a frozen node. The operator kept the voter after all, and `voter add` confirmed it. When the node went on, its copy removed the voter.
In the mirror image, an interrupted `voter add` went on catching up, and made the node a voter after `voter remove` had confirmed that it was none.

**Cause.** A request that found nothing to do left no trace, so the late copy's `as_of` still held. Nor did it look at the changes under way. And a node checked that the sender still waited only if the request had no `as_of`.

**Fix.** Such a request now puts a tick of its own kind into the log, which every voter takes for a change of the voters. So any later leader refuses what was asked for before it.
The leader checks `as_of` once more just before it begins a change, and answers *unavailable* to a request with nothing to do while a change of that voter is under way. It notes a change before that last check,
and a confirmation looks for the note after its tick is applied, so one of the two always sees the other. A copy whose own `as_of` has been overtaken writes no tick, since all earlier requests are refused already.
A node now drops every request whose sender has hung up.

**Test.** `LateVoterChangeTest`, with a change of leader in between.

**Cost.** A change takes one more entry of the log, or two if it has nothing to do. Entries of format 6, which no release has yet, have one more kind.
A request with nothing to do now overtakes one that overlaps it, which must be repeated.
