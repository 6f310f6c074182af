# A flipped bit in an attached page goes unnoticed

Date: 2027-01-09. Area: stores. Status: fixed. Ids: K15, outside/19, outside/33.

Found by a review of the limits.

**How it showed.** A bit flips in an attached file, and queries give the other value without an error.

**Cause.** Its writer gave the page no CRC, and fedcat records no checksum of its own.

**Fix.** An attachment reads each data or delete file whose pages have no CRC, and puts its CRC-32C into the snapshot's pointer. A table need not have a store that fedcat may write, so there is no other place.
To bound the pointer, files fall into 2,048 groups with one sum each. A process reads a file's whole group before it first uses the file, and from then on checks each part that it reads. A follower reads only the files that came or went.
If a file that went has expired already, the rest of its group counts as first seen then. So do all files if the attached snapshot has: at first the follower stopped there for good, as an independent test found. Earlier releases pass over the sums.

**Test.** `AttachedTableIT.aFlippedBitInAPageWithoutACrcFailsTheQueryUntilItIsRestored`.

**Cost.** By count, 12 bytes of each cut for each such file, up to 24 KiB. Such files are read whole by the attachment, and once by each reader, with one other for each 2,048 that the table has. `--no-checksums` spares that.
A damaged file fails the others of its group too.

**An earlier release's attachment** (outside/33) has no sums. A follower now takes them with the owner's next snapshot, if the files have at most 1 GiB, each counted with 256 KiB more. `--no-checksums` leaves a note that prevents this, but left none at format level 16.
The test is `AttachedTableIT.aFollowerTakesTheChecksumsThatAnEarlierReleaseDidNotUnlessNoneAreWanted`.

The rest is open, until the operator attaches the table again. Taking a large lake's sums unasked could stop its follower for hours, and make every reader fetch whole files.
A snapshot that is not followed can be changed only with the privilege `alter`, which no pool or reader has, and a table need not have a store in which they could keep sums. To refuse such files would close every such table at the upgrade.
