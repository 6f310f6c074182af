# A log that no writer can block

Date: 2027-01-04. Area: stores. Status: decided.

## The problem

Several processes append to one lane of the local log, and any of them may be frozen or killed at any line. The usual
design takes a file lock, cuts off any torn tail, and appends. A process frozen with that lock stops the lane for as long
as it is frozen. And if the lock can be stolen, the frozen process wakes and cuts off its successor's records.

## Options

Only the last was built. The others fail on paper.

| Design | Why not |
|---|---|
| A file lock | A frozen holder blocks the lane. |
| A lock that expires | The old holder cannot be stopped between its last check and its write. |
| A file for each append, linked into place | Safe, but 256 lanes at ten appends a second make 1.5 million files in ten minutes. |
| `O_APPEND`, and positions by counting the valid frames | One damaged frame silently renumbers all that follow. |
| `O_APPEND`, and each frame names its position and its offset | Chosen. |

A frame's checksum covers the offset that it was meant for. If someone else appended first, it lands elsewhere and is not a
frame to anyone. So an append is a compare-and-swap on the file's size. Torn writes need no repair: they are skipped like
a loser's bytes, and nothing is ever truncated.

Three details came from asking what a process frozen at each line would do:

- Damage to the last frame looks just like a torn write, and its positions would be given out again. So a small frame
  follows each sync. It also spares the publisher a sync of its own.
- A writer syncs other writers' records before it appends after them. Otherwise a loss of power could leave a hole.
- A process frozen just before it creates a segment can bring back one that was trimmed long ago. So a writer checks, with
  the file open, that no newer one exists.

## What we got wrong

We thought that some writer always wins, so that the lane always advances. It does not. A loser's bytes change the size
too, and make the next writer lose. The tests passed; only a measurement showed it. Now a writer looks at the size once
more just before its write, and losing is nearly always free.

Measured with writers of one lane, each appending 100 records of 146 bytes and syncing, as fast as it could. The machine was
very busy, so only large differences mean anything.

| Writers | Before: appends/s | bytes written for each byte kept | After: appends/s | bytes |
|---|---|---|---|---|
| 1 | 1,892 | 1.01 | 2,394 | 1.01 |
| 2 | 792 | 2.51 | 1,621 | 1.07 |
| 4 | 18 | 11.60 | 1,538 | 1.22 |
| 16 | not run | | 934 | 1.52 |

## Checks and limits

`DamagedLogTest` tears a write at every byte, and flips a bit in every byte of a synced frame. `FrozenProducerIT` freezes real
processes 60 times while segments roll. We read the order of writes and syncs in one `strace`; we did not cut the power.

This needs appends that do not interleave, which local file systems give and NFS does not.
