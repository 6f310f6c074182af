# Nothing says which column a producer meant

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: B48.

Bug B48, since fixed by [notices](../../decisions/notices.md). Found by an independent test of restores. It is what [N104](a-restored-column-read-its-successors-values.md) left.

**How it shows.** After a backup, `size` is dropped and added again, and a producer sends `{"id": 1, "size": 7}`. The restored table shows 7 in its old column.

**Why no reader can tell.** Take two histories from one backup. In the first, the producer just sends that record. In the second, the two alters come before it.
An alter is decided by the state machine alone, and takes its mark from the bounds that were published. It touches no store, and no worker need run before the catalog is lost.
So both histories leave the same backup and the same bytes in the log. The first requires 7, and the second null. Whatever the restored table does is wrong in one of them.

**A refusal** has only the same bytes to go by. It would have to stop at every unstamped record from after any backup, and so after each restore of a table that has producers of its own.
The operator could answer it only from memory, and can act on that already: drop the column and add it again with `--unique-field`.

**What would narrow it, and was not built.**

- A publisher could note each new mapping beside the log, as [a mover does](a-salvage-doubled-rows-after-a-remap.md). That misses the history above, in which none runs. A restored table would also need a new kind of mark, for a range of positions.
- A column that is added again could always get a new key. A producer that goes on sending `size` would then lose its values, silently and with no restore at all. `--unique-field` offers this to those who can change their producers.
