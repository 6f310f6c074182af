# A row store's writers render their own rows

Date: 2027-01-08. Area: workers. Status: in use.

## The problem

At Tidewater's load a cut had 15,000 to 55,000 rows of the row store that no renderer had reached. Each query, each front and the renderer read them from PostgreSQL, and the mover did so once more.
Each of those processes also asked all 16 lanes, for each new cut, what had been corrected.

## The roofline

A row must enter PostgreSQL once, at 2 to 6.5 s a million ([in bulk](rows-in-bulk.md)), and be encoded as Parquet once. It need never leave again, and each reading costs 2 s a million there and 3 in fedcat.
A reader needs one GET for each commit since its last cut.

## The design

The writer has the rows in hand. After the store has staged them, and before the commit, it writes them as a segment, and then a head that is named by the revision.
The head has each lane's previous revision and corrected positions. So a reader walks from its cut back to the index, and learns both the new files and the differences without the row store.

| Question | Choice | Why not the other |
|---|---|---|
| The head before or after the commit | Before | A front with 1,000 calls a second sees every commit within a millisecond, and would always miss a later head |
| Before or after the staging | After | Only the store makes sure that a lane uses a revision's number once, also if the catalog goes back |
| Whose values | Those that the store encodes, which it hands back | A correction's whole row exists only inside the staging, and values are fitted in one place |
| One head for each write, or a list of the last 20 s | One | Writers are different processes, and each would first have to read the last head |
| A corrected row in a file of its own, or a replacement of its file | A replacement, of small files | The front can give engines only whole files, so it would copy the file anyway, while its callers wait |

The renderer leaves segments unmerged for three seconds, so that a prompt correction copies a small file. A write without a head is safe: its readers ask the store, as before.
The price is two PUTs in a row under the write claim.

A mover out of a row store now takes whole cached files too. It chooses them again after its seal. A lane that is overdue and has no such file goes first, or a busy neighbour would starve it.

The search for keys outside the row store hashes the columns' own bits into a bitmap, and builds a row only for the 1 in 128 that pass.

## Measurements

a645135f and 527f9a0a ran in turn on 32 cores. The second has other work too, and the changes here were not timed one by one. Every answer was right.
The host was short of cores in the first pair: the old run did not end within our 120 s, and the new one waited 196 s for cores, against 1 to 7 s in the next three.

```sh
bin/fedcat bench-queries tidewater --minio MINIO --corrections 10000 --queries 5 --warm-up 20 --seconds 15
```

| | Old, runs 2 and 3 | New, runs 1 to 3 |
|---|--:|--:|
| `loadTable`, p99 ms | 261, 165 | 5,086, 41, 49 |
| From an acknowledgement to an answer, p99 ms | 9,586, 1,858 | 16,347, 1,095, 783 |
| A count, median ms | 228, 119 | 187, 45, 46 |
| Corrections saved a second, of 10,000 | 8,874, 8,729 | 8,677, 9,973, 9,709 |
| A batch of them, median ms | 717, 534 | 998, 430, 467 |
| PostgreSQL, s a million events | 11.4, 11.9 | 3.2, 3.6, 4.1 |
| The SQL server, the same | 24.4, 20.2 | 20.9, 11.5, 11.7 |
| The front, the same | 4.0, 4.1 | 3.7, 2.4, 2.9 |

The writes to PostgreSQL did not change, so two thirds of its cost were the readers. That is the likely reason why it had risen from 2.6 to 6.0 once queries and fronts kept up.
These runs are too short for a row to leave the row store. One run of `--route rows` at 400,000 a second was cut off by our 120 s before it reported, so that rate is still unmeasured.

`fedcat correct` of 10,000 random keys in SQLite, beside 5 million rows in files, ran three times in turn on four busy cores. It took 13.0, 12.3 and 12.2 processor seconds without the bitmap, and 10.4, 10.7 and 10.5 with it.
With `--source`, which reads no file, it took 7.8, and for keys that were in the files 15.9. Random keys still make it read every key of the table.

A day of 10,000 rows a second is 10,800 cached files. With so many made-up entries, choosing a cut's cover took 15 to 17 ms, and planning a round 7. A new collector's count of those rows should take 150 s in PostgreSQL, and was not run.

## Not built

- **A correction in a large, old file still costs a copy of that file,** by the renderer and by each front. To cost only its own size it needs a file of corrected rows, a bitmap in place of `Cover.Piece`'s ranges,
  and delete files in the front's snapshots. The heads already carry the positions.
- A mover into the row store reads its records from the log again, which was 11% of a pool's samples on that route. The renderer's copying was 21%.
- A write to 16 lanes takes about 100 transactions, by a count in the code: for each lane two checks of its state, two of its existence, the staging and the confirmation.
