# A skipped copy makes the table forget the original

Date: 2027-01-09. Area: workers. Status: fixed. Ids: inputs/61.

Found by an independent test of loads, ingests and statements at 96207ec5.

**How it shows.** After a load with `--copies skip` of another directory that has a copy and a new file, the untouched original is refused at its own path, and doubled under `--copies load`.

**Cause.** `FileHistory.set` replaces the identity of the loaded file with that of the skipped copy.

**Fix.** The original keeps its entry, and the copy gets its own.

**Test.** `RepeatedInputsIT.aSkippedCopyLeavesTheOriginalKnown`.

**Cost.** An entry for each such copy.
