# A keyed table's publisher resolves its records

Date: 2027-01-08. Area: changing rows. Status: in use. Its figures miss their targets on 4 shared cores.

A change stream could be read only as a list of all its records. A cut already names [dead origins](dead-origins.md), so a keyed table needs nothing new of its readers.
Its publisher decodes each round's records, looks their keys up, and commits `Edit` and `Publish` together. The edit kills the replaced rows, and every new position without a winning row.
The catalog refuses such a table a publish without an edit. [The guide](../../docs/keyed-tables.md) has the result.

## What changed from the first design

| First design | Built | Why |
|---|---|---|
| The index is a local RocksDB, in 16 parts with a thread each | Arrays of longs in the heap, and one thread after the decoding | RocksDB took 13 to 15 µs an upsert in an earlier trial. An index must be rebuilt within a minute anyway, so a disk saves little, and it brings files that can be stale or full. The price is 40 to 60 bytes of heap a key. |
| Any 128-bit hash | SHA-256, cut | Keys may be strangers' text, and Murmur's collisions can be made. |
| Graves are a section of the dead files | Files of their own, listed as dead files of no origins | Readers never fetch them. Retention, collection, relocation and backups cover them unchanged. |
| A table is keyed at its creation | Also later, by `SetUpsert` after an edit that kills the duplicates | Otherwise an existing table would have to be copied. |
| Changing a key is an error | It is a delete and an insert | Both checks were there. |
| The format belongs to the log | To the table | It has one log, and the catalog can then map a new column to `after.NAME`. |
| Compacted topics are accepted | They are still refused | Every reader of Kafka takes a missing offset for a loss. Not built. |
| A record that is published dead reaches no file | A segment has the losers too | Its head is named by the ends. A refused commit and its retry share those, and may differ in their losers. |

Every reader of a Debezium log decodes `op` as well, since a delete is no row and a snapshot's row has no order. If only the resolver knew that, a rebuilt index would decide differently.

## What the real Debezium showed

The first runs ended with two or three rows that PostgreSQL had deleted. The topic had one snapshot record for each of the two that I looked up, and no delete. The test had killed Connect before it saved its first offsets, so it took a second snapshot
and streamed from there. No consumer can know of those deletes. The test now waits for saved offsets before its first kill, and the guide says so.

## A wrong rule, which the model shared

A delete without an order first buried its row's order, and a grave beat every record. An independent reader saw that a plain replay then ends wrongly. After put 1, tombstone, put 5, the repeated tombstone buried 5, and the row was lost.
A repeated snapshot record came back, and its repeated delete lost to its own grave. The simulation passed, since its dictionary had the same rule. Now such a delete leaves no grave, and a grave does not count while its key shows a record that has no order.

## Figures

`bench-queries upserts`: 100,000 JSON upserts a second into 30 million keys, for 30 s, with local files. Kafka, the catalog, the pool, the SQL server and the load shared 4 cores of a machine with a load of 55 to 110.
The targets are for 8 cores, and no quiet machine was free. Each row is one run. All 5,224 answers were right.

| Run | Shown by SQL: median, p99 | From the pool's kill until it has caught up | The pool's cores | A scan, median of 3 |
|---|--:|--:|--:|--:|
| The first, under a profiler and beside other tests | 0.83 s, 2.8 s | 79 s | 0.8 | 3.6 s |
| With the two changes below | 0.28 s, 1.8 s | 62 s | 0.7 | 2.7 s |
| Target | p99 of 1 s: **missed** | 60 s: **missed** | | |

The p99 is the one longest wait of each run, whose cause was not looked for. Stock Trino was not timed.

In the first run the resolver lost its claim while other threads read the keys, since only its own thread counted as progress. Their progress is now its own, and they take the largest files first.
The two runs differ in too much else to tell what that gained. Some 10 s of each recovery pass before the dead pool's claims expire.

The resolver's one thread had two thirds of the pool's Java samples, and finding slots in the arrays alone 43%. That is roughly 3 µs an upsert, where its two large lookups should cost 0.2 µs in cache misses.
I had expected 0.6 µs for all of the resolving. Next to try: look a batch's keys up on all cores, and give the heap huge pages.

The simulation found each of the three planted bugs within four seeds.
