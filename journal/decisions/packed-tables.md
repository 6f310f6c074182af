# Tables as the bytes that they travel as

Date: 2027-01-04. Area: catalog. Status: decided.

All figures here are measured. Runs of workloads are single ones, with short windows, on a quiet machine of 32 cores with
three nodes of 4. CPU times come from one thread on a busy machine, and vary by a third between runs.

## The problem

Three workloads fell off a cliff, and profiles had blamed the clients' process for each.

| Before | |
|---|---|
| `fleet.json` | 17 of 250,000 cuts/s arrived. The nodes filled their 5 GiB heaps. |
| 10,000 columns, 2 changes/s, 20,000 cuts/s | over nine cuts in ten failed |
| 16,384 lanes, 20,000 cuts/s | the median wait was 397 ms |

A table of 40 columns was some 500 objects. A cold cut built them all, and 20,000 clients held 64 tables each. Each of a
node's event loops also cached encodings of every table that it served, and those lived just long enough to be copied by
the collector.

## What we did

**Columns, fields and manifests are packed.** A `PackedList` is an ordinary immutable list whose items stay in their wire
form, in chunks of 4 kB that versions share. The client checks every item on arrival, so reading one cannot fail, and
builds it when it is asked for. A node holds its schemas the same way, so a whole cut is mostly a copy.

We thought of decoding a cut only when it is first used. That moves work out of the timed wait without removing it, and a
damaged reply would fail late. The last row below shows that packing is no such trick: a reader that looks at every column
and field still spends less than before.

**Lane differences have a fixed width** within a run, where they were varints whose lengths the processor cannot predict.

| To read, in µs (`CutCost`) | 256 lanes, 40 columns | 16,384 lanes | 10,000 columns |
|---|---|---|---|
| Whole, before → now | 10.1 → 3.1 | 290 → 64 | 1,808 → 488 |
| Delta of a publish | 2.0 → 0.7 | 156 → 35 | 0.6 → 0.3 |
| Delta of an added column | 3.6 → 1.3 | 165 → 14 | 167 → 4.7 |
| Whole, and each column and field looked at | 11.3 → 7.1 | 294 → 74 | 2,608 → 1,761 |

In one other run, which was slower throughout, that last cell was 2,617: no better than before.

**A node caches less.** It encodes a small table anew for each cut, and keeps a large one only once it is asked for again.
It keeps earlier versions by the memory that they take, not by count, and the last of each of 16 schemas, so that an alter
no longer resends the table to a client that was away. ([Later](added-columns.md) schemas too were kept by their memory.) The price is bytes: a warm cut of a small table has all its bounds.

**An alter edits the packed lists.** On 10,000 columns it takes 5 to 6 ms of the apply thread, against 11 to 13 for packed
lists that were rebuilt. What is left still follows the table's size: the checks of the result read every field.

**A client with many tables keeps each small one as one array.** Packed lists alone were not enough: at half of the fleet's
rate, marking still took each generator's collector 2.5 s a cycle. With this it took 0.7 s, offered the full rate. A warm cut of
such a table pays a few microseconds to decode and encode it. A client with up to eight tables pays nothing.
[Later](sending-on-time.md) we kept that form only for a table that has been used once.

## Deltas against whole cuts

A node encodes each form of a busy table once, so its cost for one more cut is that of sending the bytes.

| Bytes; µs to write; µs to read | 256 lanes, 40 columns | 16,384 lanes | 10,000 columns, 64 lanes |
|---|---|---|---|
| Whole | 4,565; 4.4; 3.1 | 120,587; 130; 64 | 718,138; 459; 488 |
| All bounds | 1,869; 2.5; 1.2 | 117,891; 153; 70 | 486; 0.8; 0.5 |
| Delta of a publish | 300; 1.0; 0.7 | 17,438; 73; 35 | 94; 0.3; 0.3 |

At Tidewater's size the CPU hardly differs, since a cut costs 50 to 75 µs of an event loop at each end anyway. The bytes
do: whole cuts would be 228 MB/s, and the nodes send about 26. For a wide table, whole cuts are out of the question. So
deltas stay.

## The generator

| At 125,000 cuts/s of the fleet, before tables were held as arrays | p99, ms | Collector, cores | Starting nodes and generators |
|---|---|---|---|
| ZGC | 537 | 7.0 | 13 s |
| Shenandoah with huge pages | 252 | 3.9 | 5 s |

ZGC's heap is shared memory, which got no huge pages here, and its references are twice as long. G1 was not tried: most of
what a client receives lives for seconds, and would be copied in pauses.

## Wrong guesses

- That packing was safe wherever a list was built. An alter packed its new fields before their size was checked, and 256
  added columns on the most lanes could have taken 2 GB. We saw it by reading, and the check now comes first.
- That a cache need not take a table at first sight. A test showed that a small catalog then missed its first delta.
- That Shenandoah could be given a small soft limit and a large hard one, as ZGC was. It reserves a part of the hard limit,
  found nothing free, and ran 434 cycles in half a minute.
- That the fleet's collapse was the generator's alone. A client also gave each request only what was left of its oldest
  cut's time, so that after a stall the nodes encoded large replies for nobody.
