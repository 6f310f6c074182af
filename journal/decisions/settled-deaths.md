# Each death is settled once

Date: 2027-01-10. Area: changing rows. Status: in use.

## The problem

A dead file names origins, and an engine needs row numbers. A manifest has one range of positions for all lanes of a file, so with 2% of drift between lanes, each death made 2% of the history a suspect.
At 9929a886, with 300,000 files and 1,000 dead rows, each front opened 291,791 files. After one `DELETE`, `loadTable` took 12 s on 10,000 files, and failed after 90 s on 300,000.

## Options

| Option | Verdict |
|---|---|
| A range for each lane in the manifests | 256 ranges a file, and no help for the files that exist. Not built |
| Masks for each manifest | A fold merges manifests and a compaction rewrites one, so each would lose its masks. Not built |
| Only a hint of the files that a statement read | It cannot prove that a row is in no file. A row that died in a row store would still cost a search of all suspects. Not built |
| Hints named by the edit's number | They need a directory and a collector's rule of their own. Not built |
| **One kind of fact about one snapshot, stored by editors and folders** | Chosen. [The format](../../stores/README.md#stored-masks) |

The fact says where some origins are, or that they are in none of the snapshot's files. It does not say that they are dead. So pinned cuts, resets and restores need no rule: a reader takes what concerns its own dead set.
Moving a fact to another snapshot reads only the manifests that differ, and that one step serves folds, compactions, a statement that a fold overtook, and a reader with an older cut.
The files lie in `metadata/` under the name of a snapshot or a dead file, so collection, purges and relocation cover them, and an earlier release's collector merely deletes them.

The early end of a search relies on the catalog's rule that no two rows share an origin. `fedcat verify` reports a table that breaks it.

## What each part gains

Data files that a new reader opens, counted by `LongHistoryIT` and `OriginSearchTest`, in which bounds rule out nearly nothing:

| Part | Without | With |
|---|--:|--:|
| The statement's entry, 100 files | 100 | 0 |
| The folder's entry | 100 | 0 |
| The logs' starts, for a row that died in its log and has moved | 101 | 1 |
| Ending the search, for a row in one of the first files | 100 | 8 |
| Bisection, for 100 scattered deaths that nobody placed in 20,000 files | about 20,000 | under 1,500 |

## Wrong guesses

- We took deaths without an entry for rare, and searched for them newest first. The benchmark's own 1,000 dead rows had none, as an upgraded table's have none, and no front answered within two minutes. That led to the bisection. The benchmark now stores them as a statement does, so it does not time that first search.
- A mask was first given for any file. But the front also asks about cached files, which no snapshot lists, and they would have had none. Only `maskOfListed` uses the facts.

## What is left

- An origin that is in no file and that nobody placed, such as a keyed table's row in a row store, still has every suspect opened once in each process.
- An origin that compaction has dropped stays a suspect for new files, whose origins are then read once. That is as before.
- The simulation compares the masks of a new and of a long-lived reader with the files' own origins, after every commit and for pinned cuts.
