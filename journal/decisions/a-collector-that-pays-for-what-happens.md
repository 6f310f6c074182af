# A collector that pays for what happens

Date: 2027-01-10. Area: workers. Status: in use.

**The problem.** A collector ran every 30 s, whatever had happened, at about $0.0002 a round. With 300,000 files a round took 53 s, listed `data/` twice and read each manifest three times.

## What a round looks at

| Option | Verdict |
|---|---|
| Check each file once, when it is new | Wrong. Its log is trimmed ten minutes later, and the file may be lost by then |
| Check all files that came after the horizon of the last round which freed everything | Chosen. Tokens tell them: each later commit has left a retained manifest or snapshot, or its token was live. A round that fails to free one source keeps them in scope |
| Find replaced files by comparing two rounds' snapshots | It misses those that come and go between two rounds |
| List `metadata/`, and read its orphaned manifests | Chosen. It needs no memory of earlier rounds. The retained names are kept as 8 bytes each, only to save reading |

Everything is listed at first, hourly, and always in a store of up to 500 files. Orphans on S3 are deleted 16 at once after one look at the fence, in place of one look each.
`GrowthLongIT` counts a round after a hand-off and a fold: 21 reads, 29 listings, a write and 5 deletions, both with 1,000 files and with 10,000.

## When it runs

| Option | Verdict |
|---|---|
| Whenever the horizon passes a hand-off | An hourly table would pay $0.11 a month, by that count |
| After eight times the policy's `every` | Chosen: about $0.014, and $0.007 for a look at the cache each half hour. An idle table's weekly round is about $0.0006. These are computed, not measured |
| At once from 100,000 positions | A company of 200,000 events a second would pay $1,500 a month. It is a million |

- **The cache's grace** counts only in one collector's memory. That memory now outlasts a sleep, so nobody need stay awake for it.
- **A front fills the cache** without a commit. So a table that has changed gets one listing each half hour. Rounds for the cache then come the sooner, the more files wait.
- **A wrong guess:** that a late round only delays freeing. A round also confirms the rows in the files, by which a catalog that went back is noticed. If Kafka's own retention came first, the files would be the only copy, and unconfirmed. So a round follows a hand-off within half of the time that its records have left, even under a pin.
- **Not closed:** another catalog's reader of a shared log is remembered only by a round. If the log goes back before the next one, nothing names that reader. The window was 30 s, and is now as long as a sleep.
