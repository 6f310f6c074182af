# A skipped copy counted as loaded

Date: 2027-01-09. Area: workers. Status: fixed. Ids: clients/03.

Found by an independent test of the clients at 59b5f621.

**How it showed.** A load with `--copies skip` also added another file. A later `--copies load` of the skipped one added nothing.

**Cause.** `FileHistory.set` gave the skipped copy an entry of its own.

**Fix.** It gets none. A copy that has one already needs `--again`.

**Test.** `RepeatedInputsIT.aSkippedCopyCanStillBeLoaded`.

**Cost.** Each later load that names the copy needs `--copies skip` too.
