# After a row store was salvaged, the collector trimmed the log that had its rows

Date: 2027-01-06. Area: recovery. Status: fixed. Ids: A34.

Bug A34. Found by an independent review, and then shown by a test.

**How it showed.** A row store was lost while the log still had the 20 records that had moved into it. The first collection after the salvage trimmed them.

**Cause.** Only a salvage of files left a mark that stops the collector.

**Fix.** A lane's salvage keeps the positions that it gave up in a SQL table. While a row store has such a table, the table's logs are not trimmed. A discard deletes it.

**Test.** `BrokenStoresIT.theLogIsKeptUntilADiscardAfterARowStoreWasSalvaged`.

**Cost.** Logs grow until the discard. Each collection asks every lane once more; not measured.
