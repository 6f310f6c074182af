# Packed tables, and snapshots in parts

Date: 2027-01-08. Area: catalog. Status: in use. The parts need format level 12.

## The problem

A table was about sixty objects and 3.8 kB. A million took 26 s to load and 7.5 s to write, and every snapshot and backup wrote all 1.4 GB. So snapshots were rare, and a restart replayed a long log.
They were charged 5.7 GB, which demanded a heap of 23 GB, and the limits of a million claims and a million outcomes came first.

The roofline of a load is reading 1.4 GB, about a second. That of a snapshot is what has changed: about 300 bytes for each of 25,000 busy tables.

## Packed tables

A table of at most 4 KiB is kept as the bytes that a snapshot has for it. It is born so, stays so for three commits, and is packed again by a sweep in the ticks once it has been idle for the retention.
The form is no part of the replicated state, so it needs no level. Those bytes begin with exactly what a cold cut sends, so that cut is one copy.

| Option | Verdict |
|---|---|
| Keep what a reader has unpacked | No. The Estate reads tens of thousands of cold tables a second, and each would be sixty objects for the collector to copy. |
| Unpack for good at the first commit | No. Nearly every table gets a publish soon after it is made, and then none for long. |
| One large array for many tables | Not built. The collector would copy nothing at a load, which we put at 1.5 s of 8. But one live table would keep 45 MB of dead ones, outside every budget. |

It costs a reader who needs the `Table` about 4 µs. So the monitor, which read every table five times a minute, now skips unchanged tables for lags, and rests twenty times as long as it works.

## Parts

`SnapshotLayout` keeps tables, claims and outcomes in files that successive snapshots share by hard links, as history already did.

| Option | Verdict |
|---|---|
| Files by ranges of ids, each written again if any of its tables changed | Not built. Busy tables are scattered, so all would be. |
| One base, and all later tables in the main file (`e2386067`) | After a million tables were made, main files were 110 to 440 MB, until they had added up to the base. |
| **Layers of definitions**, with the bounds of changed tables in the main file | In use. |
| Claims whole in the main file (`e2386067`) | 1.2 million took 2 s of the processor and most of 120 MB for each snapshot. Now a claim that lasts takes its token and its expiry. |

- Each node has its own parts. Equal bytes on all voters would need the log to decide when to write them, and would save a download only for a voter that still has its disk.
- A leader whose part is damaged leaves it out of its next snapshot. If there can be no next one, it writes the whole catalog into the main file, and a new description.
- Nothing reads a part while its node runs, so parts are written anew every hour.
- A load checks a packed table by its checksum alone. Checking every table and claim was a third of the load's work.
- Snapshots rest for twenty times their processor time, five seconds at most. Each voter stretches that by chance, which staggers them.

## What we got wrong

**Cheap snapshots made restarts dearer.** The library drops the log up to the snapshot before the last, which was now seconds old, so a follower that had been away for ten would be sent gigabytes.
We saw that in [the entry on quick restarts](quick-restarts.md), not in a run. `LogKeeper` hides snapshots from the library's log until that has grown by a quarter of the parts, which is the bound that held before.

**An emptied voter fetched 2.4 GB in about 18 s,** one MiB for each round trip and a sync after each file. It now asks for four pieces at once over a link that has been quick, and syncs beside the next fetch.

**A retention query read every table** if its own had a log with an identity, to find who shares it. A pool over a million tables would never have finished. `LogUsers` is an index by the identity's hash.

## Limits

Beyond its first 4 GiB a heap gives more to tables, claims and outcomes, so that 12 GiB allow 6 GiB of definitions. Smaller heaps keep their budgets, and the charges are unchanged.
The old budgets added up to 48%, so that two catalogs fit while a voter loads a snapshot. They now add up to 74% at 12 GiB. That holds two catalogs of small tables, since the second is packed.
**With every budget full of tables too large to pack, it may not.** That voter would run out of memory, and start again from the snapshot that it had already installed. We did not test that.

Claims may have 8 million runs, and 100,000 departed sources are remembered. With 10,000, dropping 3,400 tables made the catalog forget stores that no collector had freed.

[The runs](../runs/a-million-tables.md) have the figures.
