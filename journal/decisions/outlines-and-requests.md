# A query waits only for what is new

Date: 2027-01-10. Area: engines. Status: in use. The times of warm queries were not taken apart on a quiet machine.

## The problem

At 9929a886, with 30 ms for each read from S3, a warm count took 187 ms, and 39 before the round of fixes that added vouchers. On 300,000 files a warm query of the last minute took 1.7 s, and `count(*)` opened every file.
We logged each query's phases and sampled the SQL server's stacks under Tidewater's load. Three quarters of a query's time went into finding the cached files.

## What each change gains

Requests in turn, counted from the code and, where it says so, by `LongHistoryIT`:

| Change | Before | After |
|---|--:|--:|
| A small cached file is fetched once, for its voucher, its origins and its copy (tested) | 3 | 1 |
| A large one's tail and first bytes are fetched together, and the tail is kept | 4 | 2 |
| A hand-off's manifest is fetched once, for its length, header and entries (tested) | 3 or 4 | 1 |
| A snapshot's list is fetched once, for its checksum and its contents (tested) | 4 | 2 |
| The stores' files are listed and fetched while the cache is looked at | the sum | the longer |
| A log's and a row store's files are vouched for side by side, and so are its lanes' corrections | the sum | the longer |
| Dead files are read side by side | up to 10 | 1 |
| The renderers' indexes behind a front's are remembered, and read together | 5 in each query with a gap | 0 |
| A quiet table's index is listed in the background (tested) | 1 or 2 | 0 |
| While at most 4,096 rows are new, a query reads them from their store, and leaves their files to the prefetcher | 2 | 0 |

No guard went. Every byte that is kept passes the same checksums and digests as before, and a stale index only names files, of which the vouchers and the row store say what they hold.

| Change | Gain |
|---|---|
| An **outline** has a manifest's ranges for each 128 files, and stays cached when the manifest does not | A prototype measured 0.26 s in place of 1.7 for the last minute of 300,000 files |
| The first decoding outlines 16 more columns, and an outline that lacks a column still rules out by the others | The first query by another column, or after the first `DELETE`, reads no manifest again (tested) |
| `count(*)` takes 1,000 files or more from the list of manifests and the [stored masks](settled-deaths.md) | No data file is opened (tested). Cold on 20,000 files it took 0.12 s, on a crowded machine |
| The prefetcher and the expiry of local copies follow the manifests that changed | The first gave up at 16,384 files. The second listed all files eight times in each retention |
| Up to 32 remote files that have no copy are opened ahead of DuckDB's threads | Not timed. By its requests, a day's 3,000 files wait 9 s in place of 57 |

## Wrong guesses

- We expected the vouchers' own requests to be the cost. The larger one was a search through four indexes, which ran in nearly every query while a front was in use.
- Outlines of only the filtered columns made each new kind of query decode all manifests again: 20 s on a crowded machine, for all queries that came meanwhile.

## What is left

- A busy log's newest segment costs two requests in turn: its head, and the file. A voucher inside the head would spare a count the second.
- A filter on a key in no order decodes every manifest, and opens every file.
- A statement runs in a runner of its own, so the first one waits for a JVM and for cold caches.

## Day 100

One run of `bench-queries tidewater --history-files 300000 --dead-rows 1000 --front-plans --queries 2`, on a host so contended that the benchmark called it void. All 77,500 answers were right.

| | Found | Target |
|---|--:|--:|
| A front's first right answer; a SQL server's, s | 11.2; 14.7 | 15 |
| A cold count, s | 0.29 | 1 |
| The `loadTable` after a `DELETE`, s | 0.43 | 1 |
| A `DELETE` by key and time, s | **9.3** | 2 |
| The queries' medians, s | **0.46 to 1.6** | 0.04 to 0.16 |
| From an acknowledgement to an answer, median, s | **4.9** | 1 at p99 |

That `DELETE` was its runner's first statement, so it probably waited for a JVM and for all manifests to be decoded. A smaller run's log showed the new runner. Outlines that the folder stores would spare a new process the manifests, and are the next thing to try.
