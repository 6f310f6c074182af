# Mixed pauses at a million tables

Date: 2027-01-08. Area: catalog. Status: open. G1's default stays.

## The problem

A quarter of an hour of `estate-million.json` at ba963e03 went through 16 terms without a fault. Followers doubt a leader after 50 ms, or twice a recent pause, which they half forget in 3.5 s.
But about once a minute each node frees 3 to 4 GiB of old garbage in eight mixed pauses, the longest of 130 to 280 ms. Eight of the elections came in the same second as a pause of the leader of over 130 ms.
Three of those were remarks of 180 to 250 ms, at which the heap grew. Each new leader led within 50 ms of standing, but twice the first to stand did not win.

## What we tried

Two JVMs ran `FleetCost`'s rounds among a million tables for 230 s, side by side on four cores each, with a node's options and 12 GiB. These are the two cycles after the tables were made, in one run.

| `-XX:G1MixedGCCountTarget` | Mixed pauses in a cycle | Usual, ms | Longest, ms | Their sum, s |
|---|--:|--:|--:|--:|
| 8, the default | 8 | 125 | 182 | 1.0 |
| 48 | 41 and 44 | 63 | 133 | 2.8 |

We had expected a sixth of the length, and got half. That is still above what followers bear, and five times as often, so it is not in use.

## Not built

Followers could remember long pauses for minutes. That would spare elections which cost less than the pauses that they replace, and would slow each real failover of a large catalog by half a second.

[It has since been built](../bugs/catalog/a-leaders-regular-pauses-bring-elections.md), for pauses that have cost an election.
