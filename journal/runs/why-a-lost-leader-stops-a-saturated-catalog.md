# Why a lost leader stops a saturated catalog

Date: 2027-01-08. Area: catalog. Status: open.

**The election is not the long part. The new leader waits for the third voter to apply its backlog.** That is not fixed, and the figures for `estate-faults.json` are missed.

## The question

On a saturated Estate, a frozen leader [once stopped cuts for 2.25 s](../decisions/readers-and-writers-together.md#faults), and 49,909 cuts failed. Its logs are gone. We suspected the failure detector,
whose allowances for pauses and for slow syncs add up, and whose looks last longer on a starved node. So a follower now logs how long it waited before it stood, and what each allowance was.

## The run

One run of `estate-faults.json`, with half its tables, clients and rates, on three nodes of 2 cores with JDK 17, G1, 6 GiB and backups. The build was 33b7c8c3 with the trial below, before claims and bounds were made flat.
**It is void:** the machine was shared, the generator was 56 ms late, and n3 often got only 0.6 of a core. Cuts failed before the first fault, and 48% failed in all. So it shows causes, and no figure of the Estate. No answer of 7.7 million was wrong.

| Fault | No cut for, ms | No commit for, ms | From the logs |
|---|--:|--:|---|
| The leader is killed | 1,261 | 2,115 | A follower stood after 187 ms, and led 290 ms later. |
| A follower is killed | 94 | 2,859 | It was cleared after about 25 s. |
| The leader is frozen | **4,833** | 6,460 | The killed voter was still starting, so there was no majority until the leader woke. |
| A follower is frozen | 52 | 5,543 | The third voter had returned only five seconds before. |
| The leader is cut off | 1,727 | 5,497 | A follower stood after 1,042 ms: 43 looks, of 24 ms each in place of 10. |
| A follower is cut off | 35 | 279 | |
| The leader is emptied | **12,349** | 14,321 | n1 led within 0.5 s. n3 had the whole log, but applied its end only 12.8 s later. |
| A follower is emptied | 46 | 414 | |

Six more freezes, with 4,200 tables and everything on four crowded cores, were noticed after 159 to 640 ms. In one, the winner then waited 1.1 s for the third voter to load a snapshot.

## What it means

- **Our guess was wrong for the long gaps.** The allowance for slow syncs was at most three looks. The detector's whole wait passed 0.7 s twice in eleven. We left it alone, since a shorter wait
  [brings needless elections](../decisions/election-timeouts.md) on just such machines.
- An entry is revealed once a majority has applied it. While three voters are up, the slowest can fall behind without limit, and nothing waits for it. When another is lost, every cut waits until it has caught up.
- The old run's freeze came after a kill, when a restart took 19 s. So this is its likeliest cause, though we cannot prove it.

| Option, none of them built | Cost |
|---|---|
| The leader slows commits while a live voter is over half a second behind in applying | It bounds the gap. But one slow voter would slow every writer, so it needs a floor. |
| A voter that is far behind stops reading from its clients, as one that starts does | It frees cores for applying, but the voter must still answer within promise 5.2's two seconds. |
| Prefer the voter that has applied most as the heir | It saves a second election, which we saw twice, at 0.3 and 0.4 s. Among three voters, the laggard is still needed. |
| Reveal on a majority's storing alone | No: a leader that had diverged would be believed. |

## The benchmark counted gaps that were none

It judged a fault by the table that was hottest when the fault began. After a reshuffle that table is cold, and the time between its requests counted as a gap.
One run reported "no cut for 1,285 ms" beside a longest wait of 266 ms. It now follows whichever table is hottest, as `WatchTest` checks. The table above has that fix. Workloads without reshuffles are judged as before.

## A backlog makes cuts dearer

After a stall, clients merge up to 128 tables into a request. Such a cut takes several steps, and that path unpacked and encoded each packed table, which the usual path only copies.
In a profile of one overloaded node, cuts of several steps took 40% of the event loops' time.

It now copies them too. One thread, without a socket, answered requests for one wide table and 63 cold ones out of 50,000. Old and new ran in turn, and wrote as many bytes.
Each took **157, 176 and 123 µs** of processor time before, and **52, 56 and 59** after. That is the best case: only a third to a half of the Estate's cuts are of packed tables.

## Two faults on a machine of its own

The Estate's full rates, but 40,000 tables, on three nodes of 4 cores with JDK 17, G1, 12 GiB and backups, on a VM with 32 cores of an AMD EPYC. After 7 s of warm-up, the window was 25 s.
The leader was frozen for 5 s at 6 s, and killed at 21 s. No reshuffle followed a fault. The builds ran in turn, in this order. † marks a void run. **No cut failed,** and no answer was wrong.

| Build | Each second's cut p99 in the first five, ms | Overall p99 | No cut for: frozen; killed | No commit for | The host withheld, core seconds |
|---|--:|--:|--:|--:|--:|
| a645135f | not ended within our limit of 130 s | | | | 261 |
| da91f3be† | 243 to 512 | 815 | 32; 27 | 1,371; 199 | 210 |
| a645135f | 196 to 299 | 586 | 27; 29 | 639; 349 | 129 |
| da91f3be† | 129 to 403 | 1,114 | 50; 63 | 1,033; 432 | 149 |
| a645135f† | 204 to 313 | 815 | 48; 27 | 587; 403 | 81 |
| da91f3be | 174 to 240 | 819 | 51; 23 | 489; 378 | 112 |

**The new build shows no gain here, and may be worse under faults.** In its two void runs a write waited for over 5 s, which none did in the old build's. We cannot tell that from the host's noise.
Its followers stood after 51 to 115 ms. The gaps in cuts are shorter still, probably because saturated nodes have a queue of confirmed cuts to send; the longest waits were 1.5 to 2.8 s.
No second's p99 was near 10 ms. The whole of `estate-faults.json` has still not run on such a machine.
