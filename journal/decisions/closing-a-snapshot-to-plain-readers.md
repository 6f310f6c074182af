# Closing a snapshot to plain readers

Date: 2027-01-10. Area: stores. Status: in use.

**Problem.** A file store that was opened as plain Iceberg [showed deleted rows](../bugs/stores/plain-iceberg-showed-deleted-rows.md). The options were judged from the code, and only the last was built.

| Option | Verdict |
|---|---|
| Position deletes in the snapshot | The best for a reader. But each fold would need the mask of every file, and write up to a fifth of the rows' numbers. An earlier pool refuses delete manifests in its own store |
| Write each file again at its first dead row | A keyed table would write all its files without end |
| An unknown format version, or a required field that no file has | An earlier pool parses with the same library as Spark. And `count(*)` reads no field |
| A second, current snapshot whose list does not exist | An earlier `fedcat salvage` goes by the current snapshot, and would give up a sound store |
| **A second, current snapshot whose list exists, and names a manifest that does not** | Chosen. Every engine fails with the reason in the file's name. An earlier pool goes by the catalog's id, and an earlier salvage fails on the checksum |

The folder compares in each round in which the snapshot or the edits have changed, and stops at the first file with a dead row. So it also closes what an earlier release wrote. It does so from format level 18 on.

**Tried on real processes.** PyIceberg's scan and count and Polars fail with the reason, and read 990 rows after a purge. The first list named no codec, and PyIceberg failed on that instead.
9929a886 queries, folds and collects a closed store. Its fold opens it, until a folder of this release has had a round. Its salvage stops, and calls the metadata file damaged.

**What is left.** A metadata file shows the table as of its fold. One from before a `DELETE` has that row until the collector frees it, as any older Iceberg snapshot does, and so has the newest until the folder's next round.
