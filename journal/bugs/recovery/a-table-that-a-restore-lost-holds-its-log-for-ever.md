# A table that a restore lost held its log for ever

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: leads/64.

Found by an independent test of the operator's tools, at 30b91500.

**How it showed.** A second table began to read a log after the backup. After the restore the log was never trimmed, the collector gave no reason, and `backup discard` did not know that table.

**Cause.** A discard looked only for keep marks, and no collector asked whose holds kept it back.

**Fix.** A collector names a hold whose table the catalog does not have at that location. That table's discard ends it, and so does `table trim --release`. It never ends by itself, since the lost table may be created again.

**Test.** `SharedLogHoldsIT.theHoldOfATableThatARestoreLostIsNamedAndEndsWithItsDiscard`.

**Cost.** A collector that is held back reads the holds again, and asks about each such table every five minutes.
