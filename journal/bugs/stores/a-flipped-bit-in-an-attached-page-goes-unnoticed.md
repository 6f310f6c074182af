# A flipped bit in an attached page goes unnoticed

Date: 2027-01-09. Area: stores. Status: open. Ids: K15, outside/19.

Found by a review of the limits.

**How it showed.** A bit flips in an attached file, and queries give the other value without an error.

**Cause.** Its writer gave the page no CRC, and fedcat records no checksum of its own.

**What was tried.** No change was made. An attachment reads only footers. To record checksums, it and each followed snapshot would have to read every page, and each reader would have to check them.

**Test.** The script `outside/19` in `harness/known-issues`.

**Cost.** None.
