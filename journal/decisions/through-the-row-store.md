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

After each hand-off, the movers' question whether a lane is due fell back on a fetch from each of 256 partitions, since the record that the broker found had moved. A profile showed most of the pool's waiting for Kafka there.
It now takes one request. That change, and a quicker text for instants, which had been 10% of the pool's samples, were not timed by themselves.

## Measurements

Three runs of ea55b16f on 32 cores. The second had a profiler, and the third `--correct scattered`. None of 322,000 answers was wrong. The old figures above are not from the same machine or window.

```sh
bin/fedcat bench-queries tidewater --minio MINIO --no-yardstick --queries 5 --route rows --leave 4 --retention 10 --warm-up 65 --seconds 40
```

| | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| **Rows that entered the row store a second, of 400,000** | 241,852 | 287,104 | 288,843 |
| The log's oldest event, s | 55 | 51 | 55 |
| PostgreSQL, s a million rows that entered | 8.6 | 7.4 | 9.8 |
| Pool and front, s a million events offered | 11.1 | 10.6 | 12.2 |
| `loadTable`, p50 and p99 ms | 2.9, 60 | 3.1, 101 | 3.0, 49 |
| From an acknowledgement to an answer, p99 ms | 882 | 1,310 | 951 |
| A count; a group-by; one key, median ms | 64; 226; 174 | 58; 198; 171 | 65; 257; 171 |

**The rate is missed, so the log's backlog grows.** Only 12 of the 32 cores were busy. A hand-off holds all lanes of the log, so one runs at a time. Each took 500,000 to 900,000 rows, which is what 128 MB hold, and about 2.2 s. We had guessed a million in 1.1 s.
Its steps run one after another: ask for ages, choose files, read two, read the rest, stage, encode, upload, commit and confirm. Their times were not taken apart.
Of the pool's samples, decoding the log had 31%, the row store 19%, writing cached files 17% and reading them for hand-offs 13%.

[A design that overlaps these steps](overlapping-hand-offs.md) was built, but too little measured to be used.
With the default retention of ten minutes, most rows would also miss [the 32 parts of a lane](rows-in-bulk.md#the-layout).
