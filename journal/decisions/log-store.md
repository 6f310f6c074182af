# A Raft log of our own

Date: 2027-01-04. Area: catalog. Status: decided.

## The problem

We meant to keep the library's RocksDB store until a measurement said otherwise. Reading it, to report its writes to the
gate, turned up two crash windows instead. We reproduced neither.

- It removes a suffix of the log in two writes, the entries and then a second copy of those that change the voters. A
  crash in between leaves a configuration that the log no longer holds, and the next start believes it.
- Resetting the log after a snapshot leaves a made-up entry of term 0, which a restart takes for the end of the log.

A subclass could avoid the second but not the first.

## Options

| | RocksDB, with a subclass (`a4ee56a`) | Segment files (`fc92d50`) |
|---|---|---|
| Commits a second, with no state machine (earlier research; the transport differed too) | 181,000 | 239,000 |
| Largest node on Tidewater, resident (measured) | 904 to 924 MiB | 385 to 390 MiB |
| Brings | a native library, unpacked at each start | about 250 lines of our own |

The memory figures also differ by a cap on the young generation and by the call stream. We did not measure the store alone,
so the choice rests on the crash windows and on being able to read all of it.

## How it works

A record is its length, a checksum over its index and bytes, and the bytes. Files are deleted one at a time, each followed
by a sync of the directory, from the old end or the new, so a crash never leaves a gap. A bad record in the last file is
taken for a torn write and cut off. If it was damage instead, the disk is now merely old, which the gate handles. A bad
record anywhere else stops the node.

## What checks it

`SegmentLogTest` holds it to a map across restarts, and tears its tail at every byte. Only runs with real power loss show
that it syncs; [docs/reliability.md](../runs/torture-and-promise-checks.md) has them.
