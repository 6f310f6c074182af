# History as changes, not copies

Date: 2027-01-04. Area: workers. Status: decided.

> **Status.** The encoding is in force. History has since [moved from the heap to disk](history-on-disk.md).

## The problem

Every version from the horizon on must be readable, for named pins and for the collector, and history must say who changed
what. Over 10.5 minutes that is 25,000 versions for Tidewater, 6.3 million for the Fleet, and 31 million at its peak.

## Options

1. **Copies.** Keep each table's old values. They are immutable and share what did not change, so this is the simplest,
   and an old cut is one look-up.
2. **Changes.** Keep, for each version, how to get from the new value back to the old, encoded as a warm cut is. An old
   cut undoes the table's commits from the newest back.

`CommitCost` measures both. For the first it keeps each changed table, with no index, author or notes, which flatters it.
The times are one run after a warm-up, on one thread of a busy shared machine, so they are noisy. They cover all of
`Catalog.apply`, but not parsing the request.

| Request | Apply, µs | Bytes as changes | Bytes as copies | Undo, µs |
|---|---|---|---|---|
| publish 1 of 4 lanes, among 100,000 tables | 2.0 | 113 | 260 | 0.3 |
| publish 1 of 256 lanes | 1.7 | 116 | 748 | 0.4 |
| publish 1 of 16,384 lanes | 7.3 | 120 | 1,756 | 1.0 |
| publish 256 of 256 lanes | 13.5 | 641 | 2,332 | 3.3 |
| hand off 1 lane, with a fold every 256 | 4.8 | 201 | 1,396 | 1.2 |
| hand off 1 lane, with a fold every 4,096 | 48 | 200 | 8,967 | 8.6 |
| take over 1 of 16,384 one-lane claims | 5.1 | | | |

## The choice

Changes. They are 2 to 45 times smaller, with the notes included. They are packed 256 to a chunk, so the garbage collector
sees a few objects for each chunk rather than several for each version, and a snapshot copies them as they are. They point
backwards, so forgetting the oldest needs no new base.

## The price

- Reading the past takes time in proportion to the table's commits since. From the figures above that is some tens of
  milliseconds for Tidewater's 10 minutes, and seconds under a pin that is a day old.
- At 113 bytes, the Fleet's history is 0.7 GB on each node, and 3.6 GB if its peak lasts for 10 minutes. Most of such an
  entry is the author, the table's name and the note, so compressing chunks is the next thing to try.
- A hand-off copies and scans the list of manifests. That is why it is ten times slower when the folder falls far behind.

## Shorter entries

We did not compress chunks after all. The collector walks a table's whole history once a minute, and each step would have had
to unpack a chunk to read one entry. Instead the usual entry says less. It names its table by id. Its note keeps numbers, and is
put into words when it is read. If only bounds moved, it lists only the sources whose bounds did.

`CommitCost` now measures 49 bytes for the first row above, where it was 113, and 125 for a hand-off, where it was 201. Most of
that is the manifest's path. The list of manifests is no longer copied: see [commit-speed.md](commit-speed.md).
