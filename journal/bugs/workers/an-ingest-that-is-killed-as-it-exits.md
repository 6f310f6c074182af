# An ingest that is killed as it exits counts as a success

Date: 2027-01-09. Area: workers. Status: fixed. Ids: catalog/06, inputs/34.

Found by an independent test of the catalog at 59b5f621.

**How it shows.** An ingest has printed `Ingested`, and is killed while it waits for the reply to the commit that removes its note. Its repeat writes every row again, with or without `--id`.

**Cause.** After exit code 0 the same command must write its input again, and after a kill it must not.

**SIGTERM and Ctrl-C are fixed.** From just before `Ingested`, a signal waits for the command, which then exits with its own code. A run that has had its signal by then keeps its note.
`RunEndTest` shows the mechanism. The cost is that such a signal waits for one commit, or for its timeout.

**With `--id` it is fixed.** The last commit turns the note into a finished one, so the same name and input write nothing, however the run ended. `RepeatedIngestIT` shows that, and the simulation now repeats such ingests after their success. See [the decision](../../decisions/finished-ingests.md).

**Without a name, SIGKILL cannot be.** Take a run's last message. A process that exits after it and one that is killed after it leave the catalog and the stores alike, so the next run cannot treat them differently.
To wait less for the last reply would shorten the time in which this can happen. But a removal that is then lost has the next equal input skipped, which is a loss. To remember finished names would skip it always.
So the line `Ingested` marks the success: it is written before the note goes, and a run that could not write it keeps its note.
A further commit only moves the last message. A file on the run's own disk does too, and a repeat may run elsewhere. Only the run's parent learns how it ended, and a parent of our own would have a last message itself.
