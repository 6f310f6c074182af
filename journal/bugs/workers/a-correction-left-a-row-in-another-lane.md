# A correction left a row in another lane

Date: 2027-01-06. Area: workers. Status: fixed. Ids: B25.

Bug B25. Found by an independent review of the corrector.

**How it showed.** A deletion waited for its lane's claim, while a second row with its key arrived in another lane. It was reported as saved, and that row stayed. And a
correction of a row that another program had removed from the store was told that the row did not exist.

**Cause.** The lanes were searched before the claim, which covered only those that had the key. A lookup in an index cannot notice a lost row.

**Fix.** The corrector claims every lane, and then searches the rows that have arrived since its first search. If the lanes are not all free, it gathers them in order, in growing runs (one by one, 4,096 lanes took about 30 s),
and takes over its own claims. It lets them go if one stays held for 5 s, so that a dead writer does not stop the other lanes. If a key is found nowhere, each lane's
rows are counted against its range first.

**Test.** In `CorrectorIT`: `aRowThatArrivesInAnotherLaneBeforeTheClaimIsCorrectedToo`, `aRowThatTheStoreHasLostIsNotReportedAsMissed` and
`aCorrectionLetsGoOfTheOtherLanesWhileOneStaysHeld`.

**Cost.** Corrections wait for every lane's writer, and no longer run side by side. A miss counts the whole row store. Neither was measured here. A lane that is added
between a correction's claim and its commit is not searched. A row whose key another program has changed is still missed, though scans fail on it.
