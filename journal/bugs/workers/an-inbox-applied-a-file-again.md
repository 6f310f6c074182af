# An inbox applied a file again, over later writes

Date: 2027-01-06. Area: workers. Status: fixed. Ids: A5.

Bug A5. Found by independent tests of the stores and of the rows.

**How it showed.** A corrector was killed or paused after its commit, before it moved the file. Its successor applied the file
again, which undid later corrections and deleted rows that had been ingested since. If the rows had left meanwhile, it reported
saved updates as missed, and after a schema change it rejected the file.

**Cause.** The only record that a file had been applied was its place in the directory, which changes after the commit.

**Fix.** The catalog keeps **notes**: `set_progress` changes one by compare-and-swap on a random tag. An inbox has one, named by
its file `.id`. A file's commit also sets the note to its name, digest and misses, and so does a rejection. The note is emptied only
after the move is durable, and a file is chosen only under an empty note. A corrector still looks whether its file is there once
it has the claim, but only so that a user can take a waiting file back.

**Test.** `InboxIT` and `ProgressTest`.

**Cost.** Each file takes two reads of the notes, one more commit and a few syncs. Not measured. Snapshots and backups gain the notes.
An inbox needs a file system with hard links, and keeps one small note for as long as its table lives.
