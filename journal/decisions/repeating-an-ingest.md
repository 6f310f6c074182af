# Repeating an ingest

Date: 2027-01-05. Area: workers. Status: decided.

> **Question.** How can an ingest that failed halfway be repeated without doubling rows?
> **Choice.** A checkpoint file on the user's machine, written before each batch can take effect. The next run looks the interrupted batch up in the store.
> **Deciding fact.** Keys need not be unique and a table need not have any, so the table's rows alone cannot say whether a row is new.
> **Status.** In use. It does not help a run on another machine, unless both share the directory of checkpoints.

An ingest writes 50,000 rows at a time, and a log takes them lane by lane. After a failure the user was told to look at the table, and after a
kill was told nothing. We built the last of these options, and only reasoned about the others.

| Option | Why not |
|---|---|
| Skip rows whose key the table has | It scans the whole table, and drops rows whose key is rightly there twice. |
| Say where to resume | A killed process says nothing, and one lane's rows stay in doubt. It remains as `--skip`, for when the store can no longer tell. |
| Commit under an id made from the batch | The catalog remembers outcomes only for a while, and an append to a log is not a commit. |
| Keep the progress in the catalog | It adds state that must expire, and the append to a log is still outside the commit. |
| A checkpoint file, and a lookup | Chosen. |

The file is named by a digest of the source and the first batch, so standard input resumes too, and no option is needed. Each checkpoint has a
digest of the input so far, so a different input is refused and not partly skipped.

For a row store the checkpoint has the staged [revision](lost-writes-in-row-stores.md), which identifies the commit. The next run takes the write
claim, which settles the old commit's outcome, and sees whether the lane was built on that revision. For a log it has the lanes' ends before
the append. The next run reads on from there and leaves out one row for each record that equals it.

`KilledIngestLongIT` kills the command as its second batch begins to show. In the first run, on Kafka and on the local log alike, one lane of
sixteen had its 3,125 rows of that batch, and the next run wrote only the others.

Our first version took every "staged" event for a row store's commit. A log's publisher reports that step too, and the tests failed on it at once.
