# A salvage stopped the loads of a table without a log

Date: 2027-01-09. Area: recovery. Status: fixed. Ids: recovery/94.

**Found by** an independent test of the operator's tools.

**How it showed.** After a salvage of a table that had only a file store, every load of the job's directory was refused, and so was the `ingest --forget` that it advised.

**Cause.** `ingest` demanded a log or a row store before it forgot a note.

**Fix.** With an empty input, `--forget` needs neither.

**Test.** `RepeatedInputsIT.aFullHistoryForgetsFilesOnlyOnRequest` forgets a note of such a table.

**Cost.** None.
