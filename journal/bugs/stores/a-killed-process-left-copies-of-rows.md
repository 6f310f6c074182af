# A killed process left copies of rows on the disk

Date: 2027-01-07. Area: stores. Status: fixed. Ids: N143.

Bug N143. Found by an independent review of the weaknesses that the documents admitted.

**How it showed.** After a kill, a process's copies of files and its spilled rows stayed in the temporary directory for good, also once those rows had been deleted.

**Cause.** Only the process itself deleted them, as it exited.

**Fix.** `TemporaryDirectories` names each such directory after a file that its process keeps locked for life. When a process first needs one, it deletes those of
the same user whose lock is free.

**Test.** `KilledReaderTest`.

**Cost.** One empty file for each process, and one listing of the temporary directory. What an earlier release left is not deleted, since nothing shows that its process has ended.

**Why the cache itself is no hole.** The same review noted that whoever can read the file store can read the cache, with deleted rows. The cache lies in the table's own directory of that store, and has only that table's rows.
Whoever reads there gets the same rows once they are moved, so that access must be as narrow as the right to read the table anyway.
A deleted row stays in a replaced file because earlier cuts still show it, as it stays in the row store. The collector then deletes that file, but for
[E25](../workers/files-at-a-former-location-were-never-freed.md).
