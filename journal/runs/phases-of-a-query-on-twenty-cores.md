# A query's phases on twenty busy cores

Date: 2027-01-08. Area: queries. Status: past.

Two runs of `bench-queries tidewater --load-tables 10 --queries 5 --warm-up 20 --seconds 25`, at 400,000 events a second, with [seals](../decisions/cheap-checks-of-copies.md) and the row store's segments. Each runner logged its phases through a throwaway patch.
**The host was overloaded:** the producers were up to 11 and 15 s late, and the five queries' medians were 1.6 to 2.8 s, mostly in the queue. So these are no figures for the targets, and show only where time goes. None of 3,961 answers was wrong.

| Median / p95 in ms, first run | Parse and connect | Cut | Trial plan | Cover | Cached files | Manifests | View | Stored files | Running |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| A count | 8 | 4 | 6 | 13 / 116 | 0 | 1 / 227 | 2 | 1 / 378 | 6 |
| The last 30 s | 10 | 4 | 7 | 4 / 57 | 15 / 101 | 1 / 376 | 9 | 1 / 204 | 77 |
| A group-by | 10 | 3 | 12 | 3 / 239 | 24 / 157 | 1 / 58 | 6 | 1 / 186 | 103 |
| An old range | 9 | 7 | 17 | 2 / 84 | 9 / 92 | 1 / 188 | 9 | 1 / 58 | 65 |
| One key | 9 | 5 | 10 | 12 / 118 | 24 / 84 | 2 / 170 | 7 | 1 / 20 | 54 |

- **The tails are waits for the file store:** a new manifest, a handed-off file or a merged one. The runner has the same rows in the copies that those replace. Reading them until the new file has arrived would remove these waits.
- **A runner's first query took 5 to 17 s.** Connecting to the catalog took 0.5 to 1.3 s, and the first cover 2.7 to 6.2 s, which is where the S3 client is first loaded. Beyond 5 s the cache counts as silent, which probably explains a first query that then ran for 10 s.
  Loading those classes while the runner is a spare, and opening the store before that wait begins, are the first steps toward 3 s after a kill. Neither is built.
- **Memory grew from 2.6 to 4.6 GB, and from 3.0 to 4.7,** with all eight runners in use. No long hold was run.
- **The second run had the quick compiler start 25 times sooner** (`-XX:Tier3InvocationThreshold=8` and the like), on the guess that planning is slow because a runner is too seldom used to compile it. Parsing, the trial and the view took the same, so that was dropped.
