# What a cold cut costs

Date: 2027-01-08. Area: catalog. Status: in use.

## The problem

`workloads/estate.json` offers 200,000 mostly cold cuts and 36,000 commits a second to three nodes of 4 cores. The target is a cut p99 of 10 ms, and
[it was 203](../runs/the-catalog-at-147daedd.md). Each of its 6,000 clients stands for a process, so they may share no connection and no request.

All figures are measured, on VMs with an AMD EPYC, over loopback, with backups on. No answer was wrong. "Quiet" is a VM of 32 cores that ran nothing else.
The trials are in the commits 911a333a and edb0c8e4, and those after them on the branch `serve-trials`. Its `harness/profile-trials` changes a setting every few seconds within one run.

## Where a node's time goes

This is `16e4f065` on the quiet VM, with JDK 17 and a heap of 8 GiB that was touched first. A node answered 59,000 requests a second for its 67,000 cuts.

| Part | Cores | µs for each cut |
|---|--:|--:|
| The event loops, which waited for another 1.3 cores | 2.1 | 31 |
| Applying | 0.35 | 5 |
| Collecting garbage: pauses of 9 to 13 ms, three times a second, and refining cards | 0.28 | 4 |
| The peer loop and the Raft library | 0.27 | 4 |
| Snapshots | 0.25 | 4 |
| The look at every table's health, while it lasts | 0.15 | 2 |
| Collectors' queries, which read each commit back from a file | 0.10 | 1.5 |
| Compilers and the rest | 0.1 | 1.5 |
| **In all**; the kernel has 1.4 cores of it | **3.6** | **54** |

A server in C that only reads a request and writes 3,000 bytes took **12 to 17 µs**, among 2,000 connections on a shared machine (`harness/socket-floor.c` on that branch).
So the floor of the loops is 0.9 of a core. The earlier figure of 9 µs was too low.

**What would fit.** For waits of a few milliseconds, we reckon that a node may use 2.8 cores: 0.9 for sockets, 0.6 for the rest of the loops, 0.35 for applying, 0.3 for Raft and rounds,
0.2 for collecting and 0.45 for all else. And a pause must be under 6 ms, since a cut waits out the leader's pauses as well as its own node's.

## The designs at full scale

Each row is one run on the quiet VM, and each cell the median cut p99 of three seconds, in ms, after only 10 s of warm-up. The cells ran from left to right, so the later ones had better compiled code.
The hot tables change as the first and the last begin. † marks a void run, in which the host withheld 44 to 86 core seconds.

| | As it was | Always pinned | Never pinned | Pinned; loops rest, rounds 1 ms apart | **Pinned; loops rest, rounds 2 ms apart** | That, never pinned, with writes past Netty |
|---|--:|--:|--:|--:|--:|--:|
| JDK 17, G1 | 108 | 90 | 94 | 67 | **41** | 66 |
| With the lasting encodings below | 108 | 97 | 93 | 79 | **65** | 110 |
| Reno in place of BBR | 132 | 138 | 129 | 180 | **77** | 79 |
| io_uring† | 209 | 169 | 216 | 110 | **126** | 127, through Netty |
| JDK 25, generational ZGC, compact headers | 243 | 126 | 250 | 181 | **195** | 610 |
| JDK 25, G1, compact headers, and a generator that spins† | 481 | 459 | 142 | 198 | **104** | 139 |

- **Resting loops are in use.** On a node that is 70% busy with over 25,000 requests a second, rounds are 2 ms apart, and a loop sleeps until its round has passed (`LoopRest`).
  In C, sleeping for a millisecond in place of on the sockets saved 2.5 to 4 µs a request. Tidewater's nodes get 17,000 a second, and so do not rest.
- **Loops now stay pinned** unless the apply thread both waits and has no idle time. It waits for a third of its time even when it keeps up, so the old rule kept four loops on three cores.
- **ZGC lost.** It had no huge pages, and took 0.9 to 1.25 cores during a cycle. Generational Shenandoah, on one node of a shared machine, ran out of room and stopped it for 84 and 374 ms.
- **io_uring** used as much of the loops for each request, 39 µs against 36. The time is in TCP, and not in entering the kernel.

## Lasting encodings, and looking up side by side

A busy table changes between two cuts, so the old cache of encodings seldom had it. But nearly all those changes are publishes, which change only the version and one log's bounds.
`WholeTables` now puts those in as it copies, is shared by a node's loops, and takes tables of up to 64 KiB. And `ReadQueue` looks up 32 cuts' tables at once, so that their waits for memory overlap.

One thread served cold cuts without sockets, between each workload's commits (`harness/CutCost.java` on the branch). The builds ran side by side on a shared machine, three times.

| µs for each cut | Before | Lasting encodings | Also side by side |
|---|--:|--:|--:|
| The Estate's mix, with 55,000 tables | 4.5, 4.6, 4.9 | 3.6, 3.3, 3.3 | 2.4, 2.8, 2.3 |
| The tables of `bursts.json` | 8.3, 9.2, 12.0 | | 4.0, 3.9, 6.1 |

The garbage of such a wide cut fell from 5.7 kB to 0.7. **The full run above does not show this gain,** which is 0.15 of a core, and less than runs differ by.

A busy node also spreads its look at the tables' health over the rest that used to follow it. By the code, that takes 0.05 of a core in place of 0.2.

## Not in use: feeding replicas only what they read

Commit adf53ca1, on the branch `serve-feed`, gives each table 100 deltas for each load by a replica, and then only invalidates it. That needs no new format, and a wrong guess cannot give a stale cut.
One voter and one replica had 400 tables of 16 lanes, of which 300 were hardly read, and 4,200 commits and 1,000 cuts a second. In ten seconds the voter sent **10.1 MB before, and 9.5 and 9.8 after**.
A name is about as long as a publish's delta, and the loads take back half of the rest. Leaving out the names too would make the replica's answers depend on the voter's memory of it.

## Wrong guesses

- That waking the clients is most of a reply's cost. In C, a client that never slept made it no cheaper: 15 to 17 µs against 12 to 13.
- That BBR or the size of a reply matters. Reno took 14 to 18 µs, and a reply of 800 bytes 13.5 to 14.5.
- That a collector without pauses would win. On four cores there is no room for it.
