# A flipped bit in memory was served

Date: 2027-01-09. Area: catalog. Status: open. Ids: suspects/25, K22.

Recorded as a limit of [the running hash](../../decisions/running-hash.md#limits), and shown by a script that changes a byte of the heap.

**How it showed.** A cut gave a table another location, with no error.

**Cause.** A packed table had no checksum, though it may lie in memory for months.

**Fix.** It has a CRC-32C, which is checked before each cut, commit, snapshot or backup that uses its bytes. A node that finds a mismatch in a cut or a commit halts.

**Test.** `DamagedMemoryTest`.

**Cost.** Four bytes for each such table, and one pass over up to 4 KiB for each use. Not measured.

**Still open.** A busy or large table is a graph of objects, and so are claims, pins, and the bounds of a packed table's last publishes. The JVM copies those with no check, and a flipped reference or number reads as any other.
Comparing the voters' tables in the background would find such a bit only after it has been served. Only a cut that two nodes answer alike would not, at twice the cost of every cut. Neither was built. ECC memory covers all of this.
