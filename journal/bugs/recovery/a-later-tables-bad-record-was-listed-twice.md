# A later table's bad record was listed twice

Date: 2027-01-09. Area: recovery. Status: fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** A table came after the backup, and was created again on its log. `bad-records` listed and moved each record twice that both tables had set aside.

**Cause.** Each lost table had its own set of the origins that were passed on.

**Fix.** There is one set. But a restore may give a name to another log, so records of one origin count as one only if their bytes are equal. That now holds for a restored table's own records too.

**Test.** `LaterDefinitionsIT.aLaterTablesBadRecordIsListedOnceBesideThoseOfItsSuccessor`.

**Cost.** While there are bad records from before a restore, the command reads the files twice.
