# One of two voters came back empty, and both waited for an operator

Date: 2027-01-06. Area: catalog. Status: open. Ids: D13, nodes/08.

Bug D13. Found by an independent review of the nodes. It has three cases. The first is fixed where a proof can be had, and the others stay.

**How it showed.** One of two voters came back with an empty disk. The other had every commit, and nothing was served.

**Cause.** A voter that knows of a loss casts no vote, and one of two cannot win alone.

**Fix.** The voter may vote once a counted round shows that there are just these two voters, with no change under way, and that the other has *kept up*:
a leader has added an entry of its own term to its log since its present process was cleared. The end of that log becomes the voter's least floor.

**Why it is safe.**

1. A voter's last configuration names just the two only if they are the founders, or if the joint entry before it was committed. From then on, every commit and every further change needs its disk.
2. When a leader added such an entry to its cleared log, that log held all that was committed. The disk of a running process does not go back. So its durable log holds all that was saved.
3. The voter that lost data votes only for a log that reaches that end, and only above the round's term. It is cleared only there too. No later round lowers that bound, in case the other disk goes back next.

Being cleared would not do as the proof. An old disk is cleared at once after a reboot if the other is empty, but then no leader can add to it. If the other gets its disk back and leads, the old one may be fed only in part, which is why older entries prove nothing.
So two bad disks still stop service, and lose nothing.

**Test.** `TwoVotersTest`, and `RandomWalksTest.nothingSavedIsLostWhileOneOfTwoDisksIsBad`, which goes beyond assumption A1.

**Cost.** A report of a disk has one more byte. The peer protocol is now `fedcat-peer-3`, so nodes of this release and of the one before do not talk.

## What still waits for an operator, and why

In each case `waiting_for` names the command that ends the wait.

- **The other of the two has restarted too, before anyone led again.** It has no proof. After a reboot it may be an old disk, which looks the same.
  After a mere kill its witness could carry the proof. But so would one that it had left on a former host, beside its old disk, and only the disk that is now empty knew of the move.
  The empty voter would then elect an old disk. The wait loses nothing, and two voters tolerate no fault anyway, so we left it.
- **Two of three have rebooted, and the third has lost an entry that was never saved.** Suppose instead that the entry was saved, and that a rebooted voter's disk went back to just before it.
  Every disk, witness and message is then the same. So any rule that resumes in the first story drops a saved commit in the second, silently, though a witness proves that something was lost.
  The second story has two bad disks, and breaks A1, but today it stops and names the loss. We keep that.
- **One of five is dead, and another has rebooted.** To open without the dead voter, it would take a generation that one good disk lacks.
  Let it later return to its former host with its old disk, and meet the voter that was dead and one whose disk went back. That is a majority with only two bad disks, which A1 allows, and none of them knows the new generation.
  The old witness would be believed, and [the cluster could fork](../../decisions/former-hosts.md). Removing the voter and adding it again is safe, because that goes through the log.
  A leader that did so by itself would pass through four voters with one dead, and would leave the voter removed if it failed midway. That stays the operator's decision.

## An attempt to let a serving majority clear it

We let a rebooted voter open as an outsider does: on a leader's confirmed round, once all who answer have recorded its generation. The simulation then had **two leaders in one term**, with only one bad disk.
The silent voter may be a paused candidate that holds the forgotten vote. No voter that answers knows of that term, so the rebooted one votes in it again. `SilentVoterTest` plays this.
A sound rule needs the rebooted voter to become another member through the log, which is what removing and adding it does.
