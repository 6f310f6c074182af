# Knowing an input again

Date: 2027-01-09. Area: workers. Status: in use.

An independent test found eleven ways to make a load or an ingest skip or double rows. A load's note was a list of digests, and each mixed four facts: a section's bytes,
its directories' text, its number among equal files, and the name after `--again`. An ingest's note knew only the text of its first batch.

## Loads

A note has 1 MiB, which is 52 bytes for each of 20,000 files.

| Option | Outcome |
|---|---|
| Look a file up under more digests | That is how the subsets of directories came about, and they skip new files. Not built. |
| Keep each file's values in the note | They have no bound. Not built. |
| One digest, of the bytes and the values by column id | A column that is added or renamed over unchanged directories doubles the rows, which `LoadIT` forbids. Not built. |
| That digest, and one of the directories' text. Either may match | Chosen. By count, an entry takes 15 bytes without directories, 27 with them, and 8 for each name. The names are cut to 40,000 in all, so a full note has 860 KB. |

Equal files have an entry each, and each entry matches one file. When the first of several equal files is saved, the others are noted as waiting, so a kill between them is no doubt.
A file's beginning has an entry only while the file is unfinished.

The old list stays in the note and shrinks as entries are added. Its digests cannot be converted, since the files may be gone. Below format level 14 it is still written, for loads of the earlier release.

## Ingests

| Option | Outcome |
|---|---|
| Refuse every unnamed ingest while another is abandoned | One crash would stop unrelated producers. Not built. |
| Digest fitted values | A widened column would change the digests of an ingest that can go on. Not built. |
| Note the path, and refuse any other input from there | Built first. `LostVotersLongIT` failed: a job that writes each batch to one file never ingested again after a fault. |
| Fit only the samples, and search all of an input from the same path for them | Chosen. It misses an input in which all eight samples were changed or removed. |

The same release reads partition values and spaced CSV differently, so an unchanged input would have looked new to a note of the earlier release. Samples are therefore also compared
in the old spelling, and without the columns in which all of them are null.

## What is left

- **A file beyond the last 20,000 is loaded again.** The entries could go to the file store's board in chunks that the note names. That was designed and not built:
  a chunk that is lost, or left behind in a detached store, would stop every load of the table.
- **An equal file that is named alone is skipped.** Nothing tells it from the same file under a new name.
- **A failed ingest that is repeated from a pipe or another path, with other rows first, doubles rows.** Its first batch is that of any new input.
