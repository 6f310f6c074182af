# A relocation ended what a salvage kept

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: N192.

Bug N192. Found by an independent test of the operator's tools.

**How it showed.** A file store lost a file, was salvaged, and was relocated with a copy of its metadata alone. The collector then trimmed the only copy of the lost rows from the log, without a discard.

**Cause.** The mark that keeps a salvaged table's logs lies in the salvaged store. The relocation looked only for the rows that the table shows.

**Fix.** It refuses a place that lacks the mark while the old one has it, for row stores too. The error says to copy all of the store, or to discard first.

**Test.** `RelocationIT.aSalvagedStoreIsNotRelocatedWithoutItsKeepMark`, and the finder's script.

**Cost.** A relocation also asks the old place, and may wait for one that is down. If that cannot be asked it goes on, since a store is often relocated for just that reason. Then, and with `--no-check`, the mark can still be left behind.
