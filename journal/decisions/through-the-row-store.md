# A busy log's files go whole into a row store

Date: 2027-01-08. Area: workers. Status: in use.

## The problem

One run of `bench-queries tidewater --route rows` at 16e4f065, on 32 cores, moved 90,000 of 400,000 events a second in the 20 s that had its first hand-offs. `loadTable` took 3,610 ms at the median and 8,381 at p99,
an event took 17.7 s at p99 to reach an answer, and 20 of 100 corrections a second were saved. The code shows four causes.

1. Each of 16 movers took 16 lanes of the log to one lane of the row store, and fetched and parsed those records again.
2. Segments have all lanes, so the renderer decoded and wrote them again by lane, and each hand-off still cut through some.
3. A front could extend its snapshot only over hand-offs into files. So four times a second it searched all stores and copied the cut files, while its callers waited.
4. Each correction cost it a copied file too. [Patches](patches.md) end that.

## The roofline

For a million events: decoding and the segment 2.7 s, `COPY` and its indexes 2.1 in PostgreSQL and 1 in the mover, and the row store's cached file 1.2.

## Options

| Option | Outcome |
|---|---|
| Publishers write a segment for each lane of the row store | Only reasoned. It is 64 uploads a second, with row groups of 6,000 |
| Keep regrouping by lane, and hand off those files whole | Only reasoned. It decodes and encodes each row once or twice more |
| A hand-off deals each file's rows to all lanes of the row store | Only reasoned. Parts of 100,000 rows would need 1.6 million in the heap |
| **A whole file goes to one lane, the shortest** | Chosen. Nothing needs a log's lane to stay in one lane of the row store, since a search by key asks all |

From format level 13 on, a hand-off reads as many of the oldest files as fit a sixteenth of the heap, up to 16, and stages them side by side. A file that is too large for that is moved the old way.

A front drops the files that have left a log whose policy leads into a row store. A mover that is started by hand may ignore the policy, and a fold hides its manifest. So the front does that only if no file store has changed between its two cuts.

## What went wrong

A writer waited three seconds for its cached files, and then left them out for ten. That was meant for a store that hangs. On starved cores it ran out during the encoding, and readers then wrote those files on the same cores.
[The publisher had the same fault](decode-before-publishing.md#what-went-wrong). Now only the time counts in which the writing threads do not compute.
