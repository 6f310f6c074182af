# A replacement takes a damaged attached file for sound

Date: 2027-01-09. Area: stores. Status: fixed. Ids: outside/95.

**Found by** an independent test of the operator's tools, at e5eb667c.

**How it shows.** A bit flips in an attached file whose pages have no CRC. The operator, who has not noticed, moves on to the owner's next snapshot with `attach-iceberg --replace`, as the guide says. It succeeds without a warning, and queries give the other value from then on. Before it, they failed.

**Cause.** `IcebergAttachment.find` takes all sums anew, and nothing compares them with those of the snapshot that it replaces. Only a follower carries them over. The same option serves to move on and to declare a file sound.

**Fix.** A replacement by the same table at the same location carries the sums over as a follower does. To declare a file sound takes `--replace --no-checksums`, and then `--replace`.

If the owner has expired the attached snapshot, that is [not always possible](a-follower-takes-damage-for-sound-after-an-expiry.md).

**Test.** `AttachedTableIT.aReplacementTakesNoDamagedFileForSoundUnlessItIsTold`.

**Cost.** None. A replacement reads fewer files.
