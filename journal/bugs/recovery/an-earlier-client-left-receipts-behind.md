# An earlier client that moved bad records left their receipts behind

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/40.

**Found by** an independent test of the fixes to recovery.

**How it showed.** The collector then freed nothing, and `bad-records` failed, since both took the file for lost.

**Cause.** Earlier releases do not know receipts, and no format level guards them.

**Fix.** A receipt is a whole second copy, and the collector fills the empty ones. A file that is gone is then read from its receipt, whoever removed it.

**Test.** `NotFoundIsNotEmptyIT.badRecordsOutliveTheirFileWhateverReceiptItsWriterLeft`.

**Cost.** Bad records are written and stored twice. Those that an earlier client has moved are listed until a present one moves them too, as after a move that was killed.

**Rejected.** No evidence tells that client's deletion from a loss. A format level cannot refuse only this command, since it makes no request that a reader does not.
