# The journal

The manual says what fedcat does today. The journal says why: each problem, how we knew, every option with its numbers, and the wrong guesses.
An entry is true of its date. [INDEX.md](INDEX.md) lists them all by area.

| Folder | Holds |
|---|---|
| [decisions](decisions/) | one entry for each key choice of design |
| [runs](runs/) | past measurements and checks, with their commits and machines |
| [bugs](bugs/) | how each bug showed, its cause, its fix and its test, by area |

## Read these first

1. [One Raft group, not shards](decisions/one-group.md): why one version orders every table.
2. [SOFAJRaft, with our own transport](decisions/raft-library.md): what we took from a library, and what we had to add.
3. [The read barrier](decisions/read-barrier.md): how a cut is proved fresh without a clock.
4. [Old and empty disks](decisions/old-disks.md): why a voter that went back may not vote.
5. [Pins without writes](decisions/pins-without-writes.md): how every cut is protected at no cost.
6. [Commuting manifests](decisions/commuting-manifests.md): why movers never refuse each other.

## Ids of bugs

The letter is the kind: **A** lost data, **B** a wrong answer, **C** a security hole, **D** a stop of the catalog, **E** a stop of workers, queries or clients.
**N** and **K** mark later finds of any kind. An id such as `rows/13` is the script that first showed the bug. The open ones are the [known issues](../README.md#known-issues).

## Adding an entry

Begin with the title and this line, and then run `journal/index`. The ids are optional.

```
Date: 2027-01-08. Area: catalog. Status: fixed. Ids: D11, N183.
```
