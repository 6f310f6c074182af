# A salvage erased a saved write

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: A17.

Bug A17. Found by an independent test of the stores.

**How it showed.** A row store lost its last write, of one row. `salvage --accept-loss` also erased the write before it, of 1,000
rows, which the store still had.

**Cause.** A lane cannot know whether its last staging was committed, and the default was to erase it.

**Fix.** The salvage keeps that write if the table's history has its token. Otherwise the command demands `--keep-last-write` or
`--drop-last-write`. Whatever it erases, and each damaged row that it gives up, is first copied into a kept table. Its dry run
also says which moved records a log still holds.

**Test.** `LostWritesIT.aSalvageKeepsTheLastWriteIfTheHistoryShowsThatItWasSaved` and
`RowStoreContract.aSalvageKeepsACopyOfTheLastWriteThatItDrops`.

**Cost.** History's note of a hand-off into a row store gains `write_token`. A salvage may need one more option, and its copies
stay until they are discarded.
