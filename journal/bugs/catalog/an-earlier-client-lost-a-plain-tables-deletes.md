# An earlier client lost a plain table's deletes

Date: 2027-01-09. Area: catalog. Status: fixed. Ids: catalog/03.

Found by an independent test of the catalog's latest fixes.

**How it showed.** At level 15, b23ec63d published a table that had been made plain, or keyed it again. Deletes whose records were trimmed were then lost.

**Cause.** That release neither writes nor reads the noted deletes, and nothing refused it.

**Fix.** The node that takes its commit does, by the level that the client names. No commit rule changes.
Its own `--off` is not refused. It notes nothing, as its documents say, which is part of [keyed/80](../workers/a-delete-became-a-row-when-a-table-was-keyed-again.md).

**Test.** `ChangeStreamsLongIT.aClientThatWouldNoteNoDeleteCannotPublishATableThatWasMadePlain`.

**Cost.** Such a table needs upgraded pools. A read replica checks only the tables that it caches, as it does one that the client has just read there.
