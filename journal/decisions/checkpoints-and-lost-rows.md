# Checkpoints and lost rows

Date: 2027-01-05. Area: recovery. Status: decided.

> **Question.** An ingest's checkpoint says that rows were written. How does a later run know that the table still has them?
>
> **Choice.** The checkpoint records the source, the schema id and the first claim's token. A later run stops if the source was attached anew, or if a lane was salvaged or rewound under a later token.
>
> **Deciding fact.** After a salvage, a repeated ingest printed "Ingested 50,001 rows", and the table had 1.
>
> **Status.** Built. A restore that brings back a row store with no lanes still goes unnoticed.

An independent review let an ingest fail at row 50,001, dropped the lane's schema in PostgreSQL, salvaged the lane, and repeated the
ingest with the row mended. The checkpoint made it skip the first 50,000 rows. Deleting a Kafka topic, discarding the source and attaching
it again had the same result. The checkpoint lives on the client's disk, and none of the ways out of a loss could reach it.

Only the chosen option was built. The others were reasoned about.

| Option | Why not |
|---|---|
| Look up every written batch in the store, as is done for the interrupted one. | The rows may have moved and been collected, which is normal. Most late repeats would end in doubt. |
| Read the table's history for a salvage or a detach. | History ends at the horizon, ten minutes back. |
| Use the mark that a salvage leaves on its revision. | The collector deletes old revisions, and a rewind leaves no mark. |
| Start over when the source has changed. | Rows that had moved on before the loss would be doubled. |

So each lane keeps the token of its last salvage or rewind for good. Tokens rise across restores, so one comparison covers both.
A log needs no new state, since attaching a source sets the `since` of all its fields. The run cannot know which rows survived, and
so it stops and tells the operator what to check.

Checkpoint files have since given way to [notes in the catalog](../bugs/workers/a-repeated-ingest-went-by-values.md), which record the same facts.
