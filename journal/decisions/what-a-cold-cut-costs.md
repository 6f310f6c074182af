# What a cold cut costs

Date: 2027-01-08. Area: catalog. Status: in use.

**The Estate's cut p99 fell from 163 ms to 40, so the target of 10 is still missed.** Its publish lag did not fall. `estate-million.json` was not run.

## The problem

`workloads/estate.json` offers 200,000 mostly cold cuts and 36,000 commits a second to three nodes of 4 cores. The target is a cut p99 of 10 ms, and
[it was 203](../runs/the-catalog-at-147daedd.md). Each of its 6,000 clients stands for a process, so they may share no connection and no request.

All figures are measured, on VMs with an AMD EPYC, over loopback, with backups on. No answer was wrong. "Quiet" is a VM of 32 cores that ran nothing else.
The trials are in the commits 911a333a and edb0c8e4, and those after them on the branch `serve-trials`. Its `harness/profile-trials` changes a setting every few seconds within one run.

## Where a node's time goes

This is 911a333a, with its switches off or at the settings below, on the quiet VM, with JDK 17 and a heap of 8 GiB that was touched first. A node answered 59,000 requests a second for its 67,000 cuts.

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

## Old and new in turn

These are **single runs** on another quiet VM with JDK 17. Old is 911a333a with its switches off, which is `16e4f065`. New is 68b23d17, on the branch `serve-trials-2`, likewise.
It has all of the above, and also that day's changes to applying and to the generator's writers. The Estate had touched heaps of 8 GiB, 14 s of warm-up, and windows of 16 to 24 s. No cut failed.

| The Estate | Cut p50; p99; p99.9, ms | Publish lag p99 | Requests a second | A node's cores | Loops, µs a request | Median pause, ms |
|---|--:|--:|--:|--:|--:|--:|
| Old | 39; 163; 224 | 252 | 145,904 | 3.6 | 44 | 10 to 15 |
| **New** | 7.0; **40**; 71 | 309 | 196,412 | 3.3 | 33 | 8 to 9 |
| Three loops, and a core for the other threads† | 22; 147; 230 | 414 | 171,137 | 3.4 | 37 | 11 to 13 |
| A pause each 100 ms, cards left to it, and a generator that naps | 9.7; 416; 684 | 705 | 180,097 | 3.1 at first | 30 at first | 7 |

The new run was as shipped for its first 12 s, whose p99s were 23 to 65 ms, with a median of 37. Rounds 3 ms apart then gave 29 to 71. With snapshots, queries, compilers and G1's own threads at nice 10,
it gave 23 to 35. That is not in use, since a process cannot undo it, and on a crowded machine such a thread would hold up every pause.

The last row began at 21 to 48 ms. Then one node paused for 92 ms, writes were forwarded, and it took five seconds to recover. Three times the pauses made each only a sixth shorter, so no option changed.

| | Old | New |
|---|--:|--:|
| `bursts.json`, 18 s with two bursts: cut p99; that of the worst second, ms | 9.4; 13 | 6.6; **9** |
| `tidewater.json`, 8 s: cut p99; p99.9, ms | 1.48; 4.4 | 1.46; 3.5 |

## Faults on crowded nodes

`CrowdedFaultsIT` cuts off, freezes and kills a leader, a follower and a replica, and checks every cut. A slow machine cannot offer 25,000 requests a second, so `-Dfedcat.crowded=true` holds its nodes in that mode.
It does not test entering or leaving the mode. We planted a bug by which a crowded node's read joins the round that has already begun, and the test failed on a cut of version 155 after 156.

## What is left

- **The kernel takes 1.5 cores of each node,** or 23 µs a request, against 12 to 17 in C. That counts the disk and the other threads' wake-ups too.
- **Pauses of 8 to 15 ms take 2.8% of each node's time,** and the backlog of each drains slowly at 83% of the cores. They alone put the p99 over 10 ms. Only fewer survivors will shorten them.
- **The generator's readers are 75% busy,** so part of the wait is theirs. Sleeping 150 µs at a time, in place of a timer for each cut, left them 64% busy.
- **We did not find why publishes lag.** We suspect the generator, whose writers share four cores with its collector, and whose threads waited for 3.8 cores.

## Not in use: feeding replicas only what they read

Commit adf53ca1, on the branch `serve-feed`, gives each table 100 deltas for each load by a replica, and then only invalidates it. That needs no new format, and a wrong guess cannot give a stale cut.
One voter and one replica had 400 tables of 16 lanes, of which 300 were hardly read, and 4,200 commits and 1,000 cuts a second. In ten seconds the voter sent **10.1 MB before, and 9.5 and 9.8 after**.
A name is about as long as a publish's delta, and the loads take back half of the rest. Leaving out the names too would make the replica's answers depend on the voter's memory of it.

## Wrong guesses

- That waking the clients is most of a reply's cost. In C, a client that never slept made it no cheaper: 15 to 17 µs against 12 to 13.
- That BBR or the size of a reply matters. Reno took 14 to 18 µs, and a reply of 800 bytes 13.5 to 14.5.
- That a collector without pauses would win. On four cores there is no room for it.
