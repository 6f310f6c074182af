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

## Which file it is

Equal bytes may be a repeat, a renamed file, a copy or another day's rows.

| Option | Outcome |
|---|---|
| The path alone | Every renamed directory would be refused. Not built. |
| The name, or a name like `calls (1).csv` | Days' directories have files of one name, and a browser numbers the next day's download too. It was built for a numbered name in the same directory, and [taken out again](../bugs/workers/a-load-took-a-numbered-name-for-a-copy.md). |
| The time of writing | One job writes several files within a tick of the clock. Not built. |
| The real path, or else the inode with that time | Chosen, from level 15. An archive's files share a time of whole seconds, and may get one inode in turn, so those also need the time of the inode's creation, or of its last change where none is kept. |

Where no time of creation is kept, such a file that was renamed has a new path, its old inode and time, and a new time of change. So has an equal file of the next archive that got the inode of the deleted first.
No other attribute is left, so the load asks for `--copies` in both cases.

The same bytes at the same path, or from a pipe, count as a repeat. A job's retry that writes its file anew does exactly what the next day's run does, so only the user can tell them apart, with `--again`.
An entry from before level 15 has no identity, and takes that of the next equal file that a load commits beside it. Refusing there would stop every job that names its whole directory.

## How many files

| Option | Outcome |
|---|---|
| Older entries in the file store | A chunk that is lost, or left in a detached store, stops every load. Collectors, relocations and restores would each need to know them. Not built. |
| Forget them, and refuse files that are older than the forgotten ones | A file that is fetched again is new by its time. Not built. |
| Further notes of 512 KiB that never change, and a refusal after twenty | Chosen, from level 15. They are saved, backed up and restored with the rows. All of a table's notes come in one reply, which a read replica passes on in a frame of 16 MiB. |

## Rows in another order

These traces have since been [replaced by the rows' origins](../bugs/workers/an-overlap-between-two-traces-doubles-rows.md). From level 15, a note had hashes of 256 to 512 rows at even steps through all that its run wrote, or of every row if they are fewer. They have 53 bits: the samples' 32 bits for a column would match by chance
in most inputs of ten million rows. An unnamed input that has one is refused, once that run shows no sign of life.

A file is searched before it is written. A pipe is searched batch by batch. Copying it to a file first was rejected, since a producer that never ends its pipe would write nothing after a crash.

An input that has none of the traced rows counts as a new one. With all its rows changed, it is exactly a next day's snapshot. `--id` says otherwise.
