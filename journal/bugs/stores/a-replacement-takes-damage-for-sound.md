# A replacement takes a damaged attached file for sound

Date: 2027-01-09. Area: stores. Status: open. Ids: outside/95.

**Found by** an independent test of the operator's tools, at e5eb667c.

**How it shows.** A bit flips in an attached file whose pages have no CRC. The operator, who has not noticed, moves on to the owner's next snapshot with `attach-iceberg --replace`, as the guide says. It succeeds without a warning, and queries give the other value from then on. Before it, they failed.

**Cause.** `IcebergAttachment.find` takes all sums anew, and nothing compares them with those of the snapshot that it replaces. Only a follower carries them over. The same option serves to move on and to declare a file sound.

**Test.** `harness/known-issues/outside/95-a-replacement-takes-damage-for-sound.py`.
