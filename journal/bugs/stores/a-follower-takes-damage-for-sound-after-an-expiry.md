# A follower takes a damaged file for sound after an expiry

Date: 2027-01-09. Area: stores. Status: open. Ids: outside/98.

**Found by** an independent test of the operator's tools, at e5eb667c.

**How it shows.** A bit flips in a followed table's file. While no pool runs, the owner appends, and expires the attached snapshot. The follower takes the new one, and queries give the other value, with no warning.

**Cause.** `SnapshotSums.takeAfter` takes all sums anew if the earlier manifest list is gone, as [its entry](a-flipped-bit-in-an-attached-page-goes-unnoticed.md) says. The limits name only damage from before fedcat first saw a file.

**Test.** `harness/known-issues/outside/98-a-follower-takes-damage-for-sound-after-an-expiry.py`.
