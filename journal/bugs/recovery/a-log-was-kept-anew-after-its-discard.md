# A log was kept anew after its discard

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: operator/05.

Found by an independent test of the operator's tools, at 59b5f621.

**How it showed.** A table from after the backup was created again, and discarded before its first collector ran. That collector then kept the log until a second discard.

**Cause.** Only a collector gave the lost table's hold a keep mark, and only it ended that hold.

**Fix.** A discard posts the mark too, so it lists the log. It then gives the table its own hold, and ends the lost one.

**Test.** `LaterTableIT.aDiscardBeforeTheFirstCollectorAlsoEndsTheLostTablesHold`.

**Cost.** None.
