# Collectors on the Estate, and what a publish waits for

Date: 2027-01-08. Area: catalog. Status: past.

**On JDK 25 the publish lag p99 was 71 to 87 ms, within its 100. The cut p99 of 10 ms and p99.9 of 50 are missed:** the best run had 30 and 51. No default changed.

## The runs

Each row is **one run** of `estate.json` on a VM with 32 cores of an AMD EPYC, with backups, 14 s of warm-up and a window of 21 s. Each saved all 36,000 commits a second, and no cut failed or was wrong.
The nodes are those of ba963e03, on 4 cores, with heaps of at most 12 GiB, of which G1 touched 8 first and the others all. `harness/trial` in f743a875, on the branch `serve-trials-3`, has the options.

These are **trial settings**. The two generators had 20 GiB each, 14 cores for readers in place of 16, and so 6 for their writers and collectors in place of 4. Their readers slept 150 µs at a time.
In the window's second and last thirds, some threads ran at nice 10: the generators' collectors and books (g), the nodes' background work (b), and the nodes' concurrent collector (c).

| Nodes | Cut p50; p99; p99.9, ms | Publish lag p99 | The median second's cut p99, in each third | Time in pauses |
|---|--:|--:|---|--:|
| **JDK 25, G1, compact headers** | 6.5; **30; 51** | **83** | 30; g 28; gb 22 | 3.4 to 4.0%, at 6 to 7 ms each |
| JDK 25, ZGC, compact headers | 7.6; 78; 124 | 71 | 52; gb 28; gbc 72 | 0.0% |
| JDK 25, generational Shenandoah, compact headers, 3 to 9 GiB young | 9.3; 135; 197 | 87 | 52; gb 70; gbc 50 | 0.0% |
| JDK 17, Shenandoah | 10.1; 105; 179 | 116 | 94; gb 54; gbc 62 | 0.0% |
| JDK 17, G1; void, since the host withheld 220 core seconds | 48; 219; 324 | 155 | 178; g 202; gb 167 | 3.6 to 4.9%, at 12 to 16 ms each |

The run with the shipped seats on JDK 17 met a starved host and our time limit, and gave nothing. So there is no baseline in turn, and the gain of the generator's seats by themselves is not known.
JDK 17's best stays [40, 71 and 309 ms](../decisions/what-a-cold-cut-costs.md#old-and-new-in-turn).

- **Without pauses the p99 is still 12 to 30 ms in the best seconds,** since the nodes use 3.1 to 3.7 of their 4 cores. Generational Shenandoah's cycles took 2 to 3 s, and the p99 was then 180 to 200.
- **`server` keeps ZGC on JDK 25.** G1 won here, but in one run, and with a million tables [it pauses for hundreds of milliseconds](estate-million-at-ba963e03.md). `-XX:+UseG1GC -XX:+UseCompactObjectHeaders` chooses it.
- **A lower priority for background work** seemed to help G1 for the second time, though it always came last, with better compiled code. It stays out, since a process cannot undo it.

## A publish waits mostly for the generator

In the G1 run on JDK 25, the nodes' own `fedcat_request_wait_seconds` had 0.0% of writes over 50 ms in the first third, while the seconds' lag p99s were 98, 47, 40, 42, 40, 110 and 117 ms.
The high ones came with the generators' collections, which took 1.3 s in every 6. Both generators collect at once, with a thread for each core that their writers have.
With those threads at nice 10, such seconds had 70 to 79 ms. The earlier 309 ms came with 12 GiB for each generator and two cores fewer, so we take it to be the same effect.

## Hand-offs against ZooKeeper

`commits.json --mode commits --node-cores 2`, with 20 s of warm-up and 10 timed, in turn on 16 cores of their own. The machine's other 16 were overloaded, and its disk was shared. † marks a void run.

| Hand-offs a second | First | Second | Third |
|---|--:|--:|--:|
| ba963e03 | 39,046† | 47,712 | 44,675† |
| ZooKeeper 3.9.6 | 28,982† | 36,354† | 37,527† |
| 3e28f9b0 | 36,593 | 39,573† | 40,432 |

That is 1.2 to 1.35 times ZooKeeper and 1.1 to 1.2 times 3e28f9b0, so **twice either is missed**. ZooKeeper gave three stale cuts, and fedcat none.
The nodes used 3.8 to 4.0 of their 6 cores, with 1,024 requests under way. We took no new profile; [the last](../decisions/readers-and-writers-together.md) is flat.

## Wrong guesses

- That generational Shenandoah had lost only for want of young space. With 3 to 9 GiB it never stopped a node, and still lost.
