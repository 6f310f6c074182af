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

## Not built

- **A correction in a large, old file still costs a copy of that file,** by the renderer and by each front. To cost only its own size it needs a file of corrected rows, a bitmap in place of `Cover.Piece`'s ranges,
  and delete files in the front's snapshots. The heads already carry the positions.
- A mover into the row store reads its records from the log again, which was 11% of a pool's samples on that route. The renderer's copying was 21%.
- A write to 16 lanes takes about 100 transactions, by a count in the code: for each lane two checks of its state, two of its existence, the staging and the confirmation.
