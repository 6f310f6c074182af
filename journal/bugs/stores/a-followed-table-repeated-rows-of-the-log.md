# A followed table repeated rows of the log

Date: 2027-01-09. Area: stores. Status: fixed. Ids: K16, outside/70.

Found by an earlier check of the promises.

**How it showed.** A lake was fed from the same topic as the table that followed it, and each row showed twice.

**Cause.** Only the first attachment compared keys.

**What was tried.** The follower compares the keys of each snapshot's new files with the other sources, within those files' bounds, and keeps the last snapshot if any is shared. That mends a lake that lags its topic. A row that reaches the log or the row store after the lake still shows twice: publishers would have to search the lake for each record. So it does in a table that an earlier release attached, until it is attached again, since nothing says whether that had `--no-check`.

A second attempt is in 9068b727, and was taken out again. In a table with a key, ingests and publishers looked each new row up in the attached files whose bounds admit it. An ingest refused an equal row, and a publisher stopped at it or set it aside.
An independent test found that a hung lake then stopped the publisher, and that a row which differed only in an added column was taken for the lake's. Both are worse than the bug.
Another attempt needs a deadline for the lake, beyond which rows would pass unchecked, and must count absent columns as null. Loads and `INSERT` were not covered.

A third attempt left the workers alone, and had each query compare the keys. That [refusal by value](../../runs/refusals-by-value.md) closed the table after an ordinary event, also to the `DELETE` that would open it, and made every query read all keys of the lake.
Nor can a query leave the double out: keys need not be unique, so an equal row that is meant looks exactly the same.

**Fix.** The second attempt's look-up is back, as `AttachedRows`, but only for `ingest`, `load` and `INSERT`. A hung lake then fails one command, and no publisher. Absent columns count as null, and a table without a key is compared too, as at its attachment.
The pool's `OverlapWatch` compares published keys afterwards, and tells the health. It reads only the splits that are new and within the history's bounds, and nothing while the table is idle.

**What is impossible.** A producer's new, equal event has the bytes of a repeated one, and must show. So no publisher may hold either back.

**Tests.** In `AttachedTableIT`: `aFollowerTakesNoSnapshotThatRepeatsARowOfTheLog`, `aRowOfTheHistoryEntersByNoCommand` and `aProducersRowWithAKeyOfTheHistoryShowsInTheHealth`.

**Cost.** Each snapshot reads the other sources' keys within the new files' bounds. With random keys, or none, that is all of their rows.
