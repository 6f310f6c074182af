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
