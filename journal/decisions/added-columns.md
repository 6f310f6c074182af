# What an added column costs

Date: 2027-01-05. Area: catalog. Status: decided.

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

The last was built first, and the first [later](#chained-marks). The sizes here were worked out beforehand.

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

**The catalog has marks of its own.** They are in the table's state, and in no cut or history. Columns that were added at the same
bounds share one. Rule 3 accepts and refuses what it did before.

**An add may ask for a unique field.** Its key in a log ends in the id of its schema, and no mapping may have such a key
early. So there is nothing to hide. ([It now has a salt](../bugs/catalog/a-unique-fields-key-could-be-guessed.md) in place of that rule.)

It is not the default. A producer that sends the column's name would have its values ignored, and a hand-off would then lose
them. For the same reason the catalog never switches to it by itself when positions grow large. That left the default add as costly as it
was, and the benchmark asked for unique fields, until marks were [chained](#chained-marks).

| `added-columns` | p50, ms | p99, ms | Sent, MB/s |
|---|---|---|---|
| Keys by name, 30 s | 38 | 1,319† | 2,127 |
| Unique fields, 60 s, by when there are 1,500 columns | 0.60 | 2.2 | 204 |

`lanes-and-alters` has 16,384 lanes and 20 mixed alters a second. Its p99 was 8.8 ms, as that of `many-lanes` is about 10.
That was with unique fields. With keys by name each of its 2,300 clients would have held over 10 MB.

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

## Chained marks

A cliff that only an option avoids is still a cliff, and the benchmark hid it by taking the option. So we built the first row
of the table too (`5a8a9a6`), and the benchmark now adds columns as the API does by default.

- The positions moved from each field to the log's source, as a `MarkChain`. Columns added between two publishes share a mark.
- Only the oldest mark is whole. Each later one is its rise from the one before, and a lane that stood still takes nothing.
- Links stay packed until a scan asks for a lane. So a client copies them, and decodes nothing.
- An alter rewrites at most one link beside each that it adds or removes. Warm cuts and history carry only those.

Every column begins where it did, so no answer changed. Torture's model still keeps a plain position for each column and lane.

These are single runs of 15 s after 40 s of warm-up. The machine had two or three times as much work as cores, so **all are void**: trust the
bytes, and take the waits as a rough ratio. A cold cut was fetched with `curl` as the window began, in runs with few readers.

| `added-columns`, with 500 clients and 10,000 cuts/s | Cold cut, kB | Sent, MB/s | p50, ms | p99, ms | p99 of the median second | Generator, cores | Nodes, cores |
|---|---|---|---|---|---|---|---|
| By name, before | 845 | 496 | 9.0 | 500† | 274 | 1.7 | 1.5 |
| By name, chained | 148 | 83 | 1.0 | 664† | 17 | 1.2 | 1.8 |
| Unique fields | 71 | 42 | 1.7 | 32† | 10 | 1.1 | 1.3 |

Marks went from 774 kB to 77, as the estimate had said. The chained run's p99 is that of a stall in which the generator itself was 400 ms late.
The nodes' cores show no gain. We take that for the busy machine, and did not prove it.

At the workload's own 50,000 cuts a second every cut was served, and the waits did not grow. Other work shared these cores, which spoilt the p99 both ways.

| `added-columns` | Sent, MB/s | p50, ms | p99, ms | Generator, cores | Nodes, cores |
|---|---|---|---|---|---|
| By name, chained, on 20 cores | 418 | 0.66 | 249† | 3.1 | 3.3 |
| By name, chained, on 12 | 426 | 2.5 | 224† | 2.4 | 1.9 |
| Unique fields, on 12 | 208 | 1.6 | 116† | 2.2 | 1.9 |

| `lanes-and-alters` | Cold cut, kB |
|---|---|
| By name, before | 19,897 |
| By name, chained | 4,580 |
| Unique fields | 146 |

**So the cliff has moved, and is not gone.** At 1,000 cuts a second the nodes sent 318 MB/s of this table. The workload asks for
twenty times that, which we did not try. No packing will do: each lane rises by a random 1 to 200 between two marks, which is
nearly a byte of information. Leaving out the lanes that have passed a mark would save half at best, and every hand-off would then
change the marks. Only a cut without marks is small there, and unique fields are how to get one.

## What is left

- Every fourth second of `wide-and-alters` has a p99 near 100 ms, and the generator sends late then. We take it to be its
  collector, and did not prove it. Each alter makes every client copy up to four chunks of 4 kB.
- A mark takes 8 bytes a lane of a node's memory, and counts towards the 64 MiB of a table. On 16,384 lanes that allows about
  500 marks that the movers have not passed, or about 450 with keys by name. Further adds are refused with
  `too_large` until they have.
- A scan reads every link once for each lane that it visits. We did not time that on thousands of lanes.
- The benchmark's checker builds the whole chain afresh at each alter, so as not to share the catalog's edits. On 16,384 lanes
  its generator then takes 0.4 cores more, and hand-offs lagged by 8 s, against 2 s with unique fields.

## Wrong guesses

- That the generator's check of every cut was the main cost on the wide table. It was 2% until the whole cuts were gone.
