# What an added column costs

Runs are single ones, with three nodes of 3 cores and 9 cores for the generator. Other work ran on the rest of the machine.
Every answer was checked, and none was wrong. † marks a void run, whose figures are limits from above. To repeat one:
`harness/range reports added-columns`.

## The problem

Tidewater with 20 added columns a second collapsed within half a minute. Each added column's field carried a position for
every lane, 1.3 kB, until the movers had passed them all. Cold cuts grew to nearly 1 MB.

The positions did two jobs.

1. **The catalog** judges work under an older schema by them (rule 3). No reader needs that. A row store's positions did
   only this job, and were never pruned.
2. **A log's readers** hide earlier records by them. Producers are free, so a record may have a key before a column does:
   it was sent early, or belongs to a dropped column. Were it shown, the add would change rows under every copy in flight.

## Options

Only the last was built. The sizes of the others are worked out, not measured.

| Option | Verdict |
|---|---|
| Share positions among the columns added between two publishes, and store each set as its rise from the last | About a byte a lane: 75 kB here, a tenth. But 4 MB on 16,384 lanes, and that is near the least that such positions can take |
| Let columns share later positions | Hides values that were published after the add |
| Let them share earlier ones, or show all records | Refuses hand-offs in flight (promise 2.5), and brings back a dropped column's values |
| Send positions only when a scan asks | A cut would no longer be enough to scan by, without a majority |
| Have each record name its schema | We do not own the producers' records, and a schema's id does not say that a key was absent |
| Give the column a key that no record has | Chosen, as a choice of each add |

Row stores and files always worked that way, as Iceberg's field ids and Delta Lake's column mapping do.

## What we did

**Marks are the catalog's own.** They are in the table's state, and in no cut or history. Columns that were added at the same
bounds share one. Rule 3 accepts and refuses what it did before.

**An add may ask for a unique field.** Its key in a log ends in the id of its schema, and no mapping may have such a key
early. So there is nothing to hide.

It is not the default. A producer that sends the column's name would have its values ignored, and a hand-off would then lose
them. For the same reason the catalog never switches to it by itself when positions grow large. **So the default add costs a
log what it did**, and the first row below still stands for it. The benchmark asks for unique fields, since its simulated
producers can go by the mapping.

| `added-columns` | p50, ms | p99, ms | Sent, MB/s |
|---|---|---|---|
| Keys by name, 30 s | 38 | 1,319† | 2,127 |
| Unique fields, 60 s, by when there are 1,500 columns | 0.60 | 2.2 | 204 |

`lanes-and-alters` has 16,384 lanes and 20 mixed alters a second. Its p99 was 8.8 ms, as that of `many-lanes` is about 10.
We did not run it before: each of its 2,300 clients would have held over 10 MB.

## The next cliff: many alters of a wide table

`wide-and-alters` has 10,000 columns and 100 alters a second. Its readers spent three quarters of their time decoding, nearly all
of it whole tables. A node kept 16 earlier schemas, which was 0.16 s. A client that was away longer got all 718 kB, which
delayed the others until they had been away too long as well.

- A node now keeps schemas by the memory that they add, which here is several hundred.
- A packed list finds a chunk without walking to it, compares bytes in place of items, and takes over runs of chunks unread.
- Its checksum is put together from those of its chunks. The generator had read the whole table to check each cut.
- Listing a table's retention read every field of every retained schema: 2.8 s of a core, half a minute into the run. It now
  reads the chunks that differ.

| `wide-and-alters` | p50, ms | p99, ms | p99 of the median second | Sent, MB/s |
|---|---|---|---|---|
| Before | 510 | 1,012† | 995 | 3,112 |
| After | 1.4 | 24 | 8.7 | 831 |

## What is left

- Every fourth second of `wide-and-alters` has a p99 near 100 ms, and the generator sends late then. We take it to be its
  collector, and did not prove it. Each alter makes every client copy up to four chunks of 4 kB.
- A mark takes 8 bytes a lane of a node's memory, and counts towards the 64 MiB of a table. On 16,384 lanes that allows about
  500 marks that the movers have not passed, or about 250 with keys by name, where it was 500. Further adds are refused with
  `too_large` until they have.

## Wrong guesses

- That the generator's check of every cut was the main cost on the wide table. It was 2% until the whole cuts were gone.
