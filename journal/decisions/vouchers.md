# Workers sign their cached files

Date: 2027-01-08. Area: stores. Status: in use.

## The problem

At 3e28f9b0 movers never read the cache. So a front, which must write there, could forge answers but no stored row. [Since hand-offs copy cached files](decode-before-publishing.md),
a false index or file became the table's rows for good once the log was trimmed. A review found that by reading. The files' own checksums are CRC-32C, which anybody can keep.

## The roofline

Something outside the cache must vouch for each byte. At 23 bytes a row, SHA-256 with the processor's instructions costs about 0.02 s for a million rows, each time that they are written or copied.

## Options

Only the last was built. The others' costs are from earlier entries.

| Option | Why not |
|---|---|
| Movers read the log again | 2.7 s a million at best, of a target of 8 |
| The catalog holds a digest of each segment | A merge makes another file, for which the catalog has none. So the renderer would have to commit, and the catalog keep a digest for every publish until its rows move: 480 for each busy log, 170,000 for a day of a row store |
| The catalog holds a running digest of each lane's rows | It survives merges, but the mover must decode every row to check it, which copying row groups was meant to avoid |
| A secret key in a store | A front reads all three stores |
| A mover trusts only the files of its own process | Every restart, and every second pool, falls back on the log |
| **Signatures, with the public keys outside the cache** | Chosen. Whoever can add a key could change the stored files anyway, so nothing is configured, and the catalog does not change |

## The design

A process makes an Ed25519 key for a table when it first signs, and writes the public half as an empty file's name. A file's tail gets a **voucher**: the source, its columns and the positions,
a digest of each part, and one signature over those and the footer. It lies before the footer, so no index, head or reader of Parquet changes. Parts are checked as they are used, so a file cannot be swapped after its check.
A renderer signs a merge only if it has verified every input. A front signs nothing.

The index is still believed about which files to take. If a voucher does not bear it out, the mover reads the same positions from the store, within the same hand-off. It now counts the rows that it wrote, and not those that the index names.

**A row store needs more.** An honest index raises a file's revisions as long as nothing in it is corrected, so a false one could bring back a signed file from before a correction.
`differences` cannot refute that, since the old revision has been collected by then. Instead the mover asks which revisions wrote the rows that the range shows now, which costs a count of them, and compares those with the voucher's.
A corrector's replacement of a file is not signed, because nothing would show that its commit had been abandoned.

## What it does not cover

A statement or an edit reads through the cache as any query does, and stores what it computed from that.

## Tests

`VouchersIT` lists an unsigned file, one with an unknown key, one of other positions, of another schema, from before a correction, and one as empty. It also has a renderer merge a false file, and changes a file without changing its CRC.
Ten of its 13 cases failed with the check switched off. What signing costs was not timed by itself.
