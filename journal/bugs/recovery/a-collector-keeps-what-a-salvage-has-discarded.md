# A collector keeps what a salvage has discarded

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/87.

**Found by** an independent test of the operator's tools.

**How it showed.** After a lost file's salvage, export, ingest and discard, the collector keeps its rows again if they came from a row store, so a purge is stuck, and without a key the next export calls them missing although the table has them.

**Cause.** `KeptData.giveUpMovedRecords` tells only logs that their moved rows are checked, so the collector takes a row store's for uncopied.

**Fix.** A discard notes in a row store which moved ranges it gives up, after a salvage or a faulty mover. The collector does not keep those again.

**Test.** `AlteredCopiesIT.whatADiscardGaveUpOfARowStoreIsNotKeptAgain`.

**Cost.** One small note for each such discard.
