# The way back from a lagging standby lost saved rows

Date: 2027-01-06. Area: stores. Status: fixed. Ids: A18.

Bug A18. Found by an independent test of restores.

**How it showed.** After a failover, the lanes and tables in which the standby had not lagged went on taking writes. The runbook
said to put the former primary back, which lost them.

**Cause.** A writer looked only at its own lane, and the runbook replaced the whole store.

**Fix.** A writer refuses, except to salvage, while any lane of its source has lost writes. No test of one table's lanes can
protect other tables on that server, so the runbook and the error now say to keep both copies and put back only the lanes that
`fedcat salvage` lists. It names each one's directory or schema.

**Test.** `LostWritesIT.noLaneTakesAWriteWhileAnotherHasLostOneAndOnlyThatOneIsPutBack`.

**Cost.** Each write reads the state of every lane of its source; not measured. One lost write stops all of the source's writers.
