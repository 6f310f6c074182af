# A follower takes a damaged file for sound after an expiry

Date: 2027-01-09. Area: stores. Status: fixed. Ids: outside/98.

**Found by** an independent test of the operator's tools, at e5eb667c.

**How it shows.** A bit flips in a followed table's file. While no pool runs, the owner appends, and expires the attached snapshot. The follower takes the new one, and queries give the other value, with no warning.

**Cause.** `SnapshotSums.takeAfter` takes all sums anew if the earlier manifest list is gone, as [its entry](a-flipped-bit-in-an-attached-page-goes-unnoticed.md) says. The limits name only damage from before fedcat first saw a file.

**Fix, in part.** A manifest that the expired snapshot wrote gives its sequence number. If the files up to that number still have all of its rows, none has left, and the sums are carried over. That mends a table that is only appended to.

**What that left.** If a file has left too, a sum that no longer fits may be of a damaged file, or of the one that left. The two look exactly alike, since only the expired manifests named that file.
To refuse was tried first, and stopped sound tables' followers for good. The sums are also taken anew in Iceberg's format 1, with delete files, and once the owner has merged that manifest.

**Test.** `AttachedTableIT.aReplacementTakesNoDamagedFileForSoundUnlessItIsTold`, and `eachFileKeepsItsChecksumWhateverTheOwnerRemovesAndExpires`.

**Fix.** [A checksum for each file](../../decisions/a-checksum-for-each-attached-file.md), in place of the partial one.
