# Comparing a mover's copies with their sources

Date: 2027-01-09. Area: workers. Status: decided.

**The problem.** [A collector freed the right copy of altered rows](../bugs/workers/a-collector-freed-the-right-copy-of-altered-rows.md). But a sound copy may differ from its source too:
the row was corrected on its way, or a column was added, widened or remapped since. The catalog drops a log's marks once the records have left.

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| One sum of hashes for each range | A row has several copies, in a row store's versions and in files, and only one need be equal. A sum cannot name the row either. |
| Read the source again for each file | A table with partitions or an order scatters a range over many files, so its log would be read many times. |
| Sort both sides on disk, as the export does | It needs room for three copies of all that moves. |
| Trust what fedcat's own mover wrote | Others use the same library, and a compaction would lose any mark. |
| **30 bits for each row, in slices** | One altered row in a billion passes. |

**Changes of the schema.** For each column, the source's start at its last change says which rows moved under its present fields. For an added or widened column of a log it is the start at the last change of any kind, since that may have dropped its mark. Those must be equal.
An earlier row of a column that was added or widened may be null, and need be equal only as a float. An earlier row of a remapped column is not compared in that column.
If no collector ran between the change and the horizon, the start at the horizon is used. Then an honest hand-off before a remap and a faulty one after it
leave the same catalog and the same stores, so nothing can tell them apart.

**A detached source** is read by the last mapping that a name plate has, since the catalog has forgotten it. We first guessed the default mapping, which kept sound logs. That is left for a table without a plate.

**A wrong guess.** We first began the round again whenever the schema's id had changed. A followed table changes that id every few seconds. Now only a search that has
missed something is repeated, and only if the mapping of one of the table's own stores has changed.
