# A salvage let the collector free the last copy of a lost file's rows

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: N34.

Bug N34. Found by an independent test of the fix of A24, which caused it.

**How it showed.** A data file was lost while the row store still had its 100 rows. After `salvage --accept-loss`, the next collection deleted them, with no discard.

**Cause.** The collector frees a log or row store once the table's files are whole. A salvage makes them whole by leaving rows out, and it marked only the files as kept.

**Fix.** While a file store has a salvage's keep mark, the collector frees nothing of the table's logs, row stores or departed sources. The salvage, the collector and
`backup discard` say so. The rows are kept, but no command puts them back into the table.

**Test.** `BrokenStoresIT.theLastCopyOfTheRowsOfALostFileIsKeptUntilADiscard`.

**Cost.** After a salvage of files, logs and row stores grow until the discard. Each collection lists the keep marks once more; not measured.
