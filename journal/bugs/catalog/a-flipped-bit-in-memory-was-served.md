# A flipped bit in memory was served

Date: 2027-01-09. Area: catalog. Status: fixed. Ids: suspects/30, suspects/25, K22.

Recorded as a limit of [the running hash](../../decisions/running-hash.md#limits), and shown by a script that changes a byte of the heap.

**How it showed.** A cut gave a table another location, with no error.

**Cause.** A packed table had no checksum, though it may lie in memory for months.

**Fix.** It has a CRC-32C, which is checked before each cut, commit, snapshot or backup that uses its bytes. A node that finds a mismatch in a cut or a commit halts.

**Test.** `DamagedMemoryTest`.

**Cost.** Four bytes for each such table, and one pass over up to 4 KiB for each use. Not measured.

## Busy and large tables

Those are graphs of objects, and had no checksum. A cut showed a column under another name.

**Fix.** Each part that versions share has its own sum: a chunk of columns, fields or marks, a chunk of 64 lanes, a manifest. It is checked whenever the part is encoded or copied, so a commit gives no damaged part a new sum.
`CheckedTable` sums a table's other names and numbers, on voters and read replicas. The encodings that a node keeps, the history in its heap, claims, outcomes, pins and notes have sums too.

**Not built.** One sum for a whole table would cost each publish and each warm cut a pass over all its lanes and manifests. Comparing voters in the background finds a bit only after it was served.

**Test.** `DamagedMemoryTest.aFlippedBitInABusyTableIsNeverServed` and the two tests after it.

**Cost.** Eight bytes for each 64 lanes and each manifest, and about 70 for a busy table. Each use reads the parts that it touches once more, in clients too.
In one run of `FleetCost 50000` beside the release before, a commit took 6.6 µs in place of 6.0. That was before claims and outcomes had their sums.

## Indexes, grants and row counts

A look-up that misses reads no value that could be checked, so a damaged name made its table seem not to exist.

**Fix.** A string keeps its hash once it has worked it out, so `Intact` uses that as its checksum, for no memory. A miss in a hash trie checks the entry at which it ended. A miss in a tree checks its two neighbours, since a key that misled the search is one of them.
That covers the names of tables, dropped tables and pins, lists of tables, and grants. Keys, departed sources and a busy table's row counts have sums of their own.

**Test.** `DamagedMemoryTest.aFlippedBitInAnIndexAGrantOrARowCountIsNeverServed`.

**Cost.** Eight bytes for a busy table and a departed source, and 24 for a key. Each check of a grant reads up to two names more. Not measured.

## Still open

The catalog's own counters, such as its version, and what only the rules keep of a table have no sums (`suspects/30`). A bit there stops a voter only once it changes an outcome.
They are single fields in dozens of classes, each of which would need a sum. Java shows a program none of its references, so those can have none.
No program can notice a bit that flips after its last check, as in a reply's buffer, or one in its own code. ECC memory covers all of this.

## How it ended

The counters of a voter and of a read replica have one checksum. The test is `DamagedMemoryTest.aFlippedBitInACounterReachesNoCutCommitSnapshotOrBackup`. A bit that flips after the last check is assumption A6.
