# What a front asks of a store

Date: 2027-01-10. Area: queries. Status: in use.

**Problem.** At 9929a886 a front would have needed 78 minutes to start on 300,000 files with a `double`, and ten hours on attached ones. Both were extrapolated from its requests.
A busy table's `loadTable` had a p99 of 225 ms with S3's delays, and one load of a quiet table took 27 requests.

## A start

| Change | By itself, in requests |
|---|---|
| A name with `.plain` vouches for the footer too, since one writer brought both | From 2 a file to none |
| One reading gives all that is kept of a manifest, and 16 are read at once | From 4 or more a manifest, some in turn, to 1 |
| Exporters share those | None again for another dialect, a read at a version, or a stuck exporter's successor |
| Whoever attaches a snapshot notes its `OrdinaryFields` in the pointer | From 15 an attached file to none |
| `FootersOnce`, on 64 threads | Attaching: from 3 a file to 2. A front that the note does not settle: from 15 to 2, and the doubtful columns |

The plan had a pool store a verdict for each manifest. That needs a directory, its collection and a job, and a first front would still wait minutes for it. Attaching reads every footer anyway, and the pointer is trusted and outlives changes of schema.
The note has only what footers prove. So a `time`, or a float that may be 0 or NaN, still costs the first front one pass. Its verdict goes into the digest that names the manifest's copy, which later fronts list anyway. Files that need copies, and those with sums, cost every front that pass. Such an exporter is no longer replaced while it advances.
A large attached table's footers are now compared with their manifests when it is attached, and then in turn. Before, each front compared them all as it started.

## A busy table

| A version with | Waited in turn for | Now |
|---|---|---|
| No change, every 250 ms | the check for a deleted cache | the same |
| A publish | that check, the head, the upload | the head, the upload |
| New rows in a row store, once any origin is dead | that check, the head, their origins beside the upload | the head, the upload. A store that had no dead row, and that no mover feeds, cannot have gained one |

**One upload alone is missed.** A head's name follows from the commit, which comes a few milliseconds after the head is written. So the first callers wait 30 ms for it and 70 for the upload, and the floor is over 100.

| Way around | Why not |
|---|---|
| [Read the new rows from their stores](fewer-round-trips-in-the-front.md#what-lost) | Measured before: over three times as slow |
| The writer announces its files while it uploads them, and fronts poll for that | Reasoned only. A third more writes for every busy table, with or without a reader, and 30 reads a second for each front and block |
| The commit carries the head | Reasoned only. A kilobyte in each publish's entry and cut, and a new rule of the catalog |
| [The front plans the scan](the-front-plans-the-scan.md) | Built. It needs no upload, but serves only Spark 4.1 |

## A quiet table

A poll every 30 s is 86,400 a month, so $2 buy 4.6 writes or listings a poll. The cache's index, listings and merges alone cost more.
A tail of up to 8,192 positions is therefore written afresh, without its dead rows. With the manifest, the list and the metadata that makes four writes, or $1.73, and three reads add $0.10. `FrontRequestsIT` counts them.
The empty manifest of deletes was a fifth write, and is now one file for each schema. An unchanged table's snapshot serves for 90 s, three quarters of the collector's grace.
A table whose stored files have dead rows needs six writes, or $2.70 if it changes before every poll.

**Wrong guess.** The first build drafted that empty manifest under no name, which Iceberg refuses. No test then loaded a quiet table from a bucket without dead rows, but for one that takes minutes.

## Measured

On 300,000 files with 1,000 dead rows, a front's first right answer came after 11.2 s, of which 3.9 were its search. That is [one run on a contended host](the-front-plans-the-scan.md#measured).
There is no valid figure for `loadTable` by manifests, and none for a start on attached files. The requests above were counted in the code, but for the quiet table's writes and listings.

On crowded cores at 8,000 events a second, the p99 was over 4 s. Of 20 s, the exporter waited 3.4 for heads and indexes, 2.1 for files that it wrote itself, and about 3 in searches that a caller had to make.
Such a search first waits for the one in the background, and both check files. That is the next thing to change.
