# Applying a commit in a large catalog

Date: 2027-01-08. Area: catalog. Status: in use. The targets of 5 µs and 2 kB are missed.

## The problem

With 200,000 tables the apply thread took most of a core at 28,000 commits a second, and what it left behind made the collector's pauses.
The target is 5 µs and 2 kB among a million tables. A sketch with one `long[]` for each table and none of the other rules took 2.4 µs and 0.8 kB, which is the floor.

`CommitCost` commits to one table, so it never leaves the processor's cache, and hid this. `FleetCost` has the peak's mix: 62% publishes of all lanes, 33% hand-offs, and the rest folds and
publishes to quiet tables. Every table has a claim. An entry has 200 commits. It times the applying thread's processor, on JDK 17 and G1 with a young generation of 192 MB.

## Each change's gain

200,000 tables, on four cores of a host whose load was twice its cores. One run each, so differences under a tenth are noise.

| After | µs | Bytes | A renewal, µs |
|---|--:|--:|--:|
| `3e28f9b0` | 12.3 | 6,800 | 1.5 |
| 1. A hash trie, chained shares, an early exit from the budgets, outcomes without copies, claims that are looked at again | 7.4 | 4,180 | 1.0 |
| 2. [Packed tables](packed-tables.md), which cost a quiet table's first commits more | 7.3 | 4,540 | 0.9 |
| 3. Small things: no map for a commit's one table, a scratch buffer for its history, no charge for an unchanged definition | 6.9 | 3,900 | |
| 4. `Prefetch` | 6.3 | 4,000 | 0.8 |

Among 800,000 tables on that host, `3e28f9b0` took 17 to 21 µs, and step 1 alone 7.6 to 9.9. A renewal fell from 2.7 µs and 2.5 kB to 1.2 and 0.6.
[Whole nodes](../runs/a-million-tables.md) were run too.

- **Shares are a chain.** A commit charged four tree maps by namespace. While a budget is under half full nobody can be over a share, so only its sum is read. A charge is one small node, and a thousand are added up at once.
- **A renewal leaves the order of expiry alone.** The tree says when to look at a claim, and a look that finds it renewed sets the next. Each claim has exactly one entry, so no traffic can grow the tree.
- **`Prefetch`** walks an entry's tables and claims one level at a time for all its commits, so that the misses overlap. It takes a fifth of the time, and saves a little more than that. It helps only entries of several commits, which are those of a busy node.
- **`ReadAhead`** parses on another thread, but only for a voter that is 64 entries behind. On a node whose cores are full, moving work saves nothing, and the leader has its requests parsed already. Its own gain was not measured.

`ReleasedRulesTest` holds level 11 to the answers, wordings and snapshot bytes that the classes of `3e28f9b0` gave for the same random commands. 40 seeds of 20,000 commands agreed after step 1, and 12 after step 2. The test keeps eight.

## At ba963e03

Two JVMs ran `FleetCost`'s rounds among a million tables side by side, each on four cores of a busy host, with a node's options and 12 GiB. From the ninth round on, 30 rounds took **5.1 to 7.4 µs,** with a median of 5.9, and 3.8 to 3.9 kB.
The first round took 9 µs and 8.6 kB. The [replay's](a-million-writers.md) 4 to 5 µs and 3.5 kB are of 200,000 tables, and of another mix.

## What is left

The profile is flat. Of the 4 kB, the trie's path is 11%, the new lane vector 8%, `TableState`, `Table` and `Source` 10%, history 7%, and packing and unpacking quiet tables 10%.
The rest is some forty objects of 16 to 64 bytes. Of the time, the look-ups of tables and claims are a third even when prefetched, and adding up shares is 7%.

| Not built | Why not |
|---|---|
| One mutable draft for each entry | By the profile it would remove about 1 kB of wrappers and upper branches, and so still miss. A refusal must leave no trace, and `BudgetCheck` judges the state after the commit, so it needs an undo or a second form of that check. The chain and the open cohorts get most of its gain with values that stay immutable. |
| Bounds in one `long[]` for each table | It is the only way to 2 kB, and would leave the collector 3 objects a commit in place of 12. But the rules are written on `Table`, so publishes and hand-offs would need a second copy of them, and every cut of a busy table would build a `Table`. |

## Wrong guesses

- The scratch buffer of step 3 was a `ThreadLocal`, which the state machine may not use, and `ArchitectureTest` refused it. It is gone again. The figures here were taken with it, and a commit now allocates an estimated 0.2 to 0.3 kB more.
- Adding up the objects by hand gave 2.4 kB after step 1. It was 4.2: the compiler removes few of the wrappers under a node's limits on inlining.
- We expected prefetching to halve the time. A busy host takes the core away in the middle of an entry, and the cache with it.
