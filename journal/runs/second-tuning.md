# The second round of tuning

Date: 2027-01-04. Area: catalog. Status: past.

All figures are measured. Tables come from a quiet 32-core virtual machine, with the variants taking turns, and give every
run. Others are from a shared one, and say so. [docs/performance.md](speed-at-7ca8048.md) has the result.

## Where a node's time went

A profile of 2-core nodes at 200,000 cuts/s, on a shared machine:

| Share | What | Done |
|---|---|---|
| 38% | the kernel: `send`, `recv`, `epoll` | Nothing. A quarter of it is waking the client's thread, which on a real network the node would not pay for. |
| 21% | Java in the event loops, most of it Vert.x's queues and buffers | The call stream takes the connection over after the upgrade, at both ends. A lone frame is sent at once, and not from a task. |
| 16% | the compilers, half a minute in | Less code to compile, by the same change. |
| 8% | the rounds | See below. |
| 6% | G1 refining cards, since old connections pointed at young buffers | A reply is written into one buffer that its loop keeps. Copies of replies had been half of all garbage. |

The scheduler's own counts showed what the profile had not: each of the Raft library's timers woke 830 times a second, to
wait for timeouts of 300 ms. They now sleep until they are due.

## The scheduler was not the problem

*That was wrong: see [thread-placement.md](../decisions/thread-placement.md).*

At 170,000 cuts/s on 2 cores, the peer loop spent more time waiting for a core than running. So we expected that
helping it to one would cut the tail. Cut p99 in ms; the trials are in `b71a7e2`, removed in `562594e`.

| JDK 17, G1 | |
|---|---|
| As it was | 22.7 / 15.3 / 17.2 |
| Less eager card refinement (also in the rows below) | 21.0 / 13.3 / 15.2 |
| Event loops pinned to cores | 15.6 / 13.3 / 17.0 |
| Short time slices for the loops, so that they preempt | 18.2 / 15.2 / 19.5 |
| Both | 22.4 / 18.3 / 15.7 |
| Compiler threads at a low priority | 14.5 / 16.1 / 14.1 |

| Another hour, another host | | MiB resident |
|---|---|---|
| JDK 17, G1 | 25.0 / 23.2 / 17.9 | 320 to 380 |
| JDK 25, G1 | 21.3 / 16.3 / 15.7 | 390 |
| JDK 25, G1, loops pinned | 14.6 / 26.6 / 17.5 | 390 |
| JDK 25, ZGC | 20.4 / 18.7 / 19.6 | 880 to 940 |
| JDK 25, generational Shenandoah | 25.6 / 27.9 / 28.3 | 1,020 to 1,070 |

The generator was 0.7 to 1.7 ms late at p99 in all of these, so about half are void, and they can only show a large
difference. There is none. Pinning lowered the median by about 0.4 ms in five runs of six, and not the p99. The collectors
without pauses gain nothing where the cores are the limit, and take more than twice the memory. We kept G1, unpinned.

The nodes used 5.1 of their 6 cores, at 21 µs of event loop for each cut. The ceiling, which does nothing but answer,
stopped at 168,000 on such a machine. So the tail at this rate is a queue for the kernel's work, and that is also why the
ceiling gained nothing from the call stream. With 19 client threads in place of 13, the nodes got *slower* (a median of
4.7 to 5.3 ms, against 2.5 to 3.3), because more of their replies had to wake a sleeping core.

That machine has AMD processors. On a shared one with Intel's, the same nodes served 260,000 cuts/s at a p99 of 8 to 14 ms.
So the gap that [first-tuning.md](first-tuning.md) could not explain lies between the machines, and not in the search for capacity.

## Fewer rounds on a busy node

A round costs the same whether it releases one request or a hundred, and the peer loop took 13% of the busy nodes' time.
`RoundSpacing` widens the gap between rounds from 0.25 ms to 1 ms as a node's use of its cores rises from 50% to 80%.

On the shared Intel machine that gained nothing, and we removed it (`560ef4f`, `702f77d`). That was a wrong guess from the
wrong machine. On the quiet AMD one, at 141,000 cuts/s on 2-core nodes († marks a void run):

| | Cut p99, ms | Nodes, cores in all |
|---|---|---|
| Fixed gap | 22.4† / 16.6 / 27.3† | 4.8 / 4.8 / 4.9 |
| Fixed gap, and a late leader is waited for (see below) | 18.9 / 12.0 / 25.2 | 4.7 / 4.7 / 4.8 |
| **Widening gap** | 13.1 / 13.8 / 13.3 | 4.3 / 4.4 / 4.5 |
| Widening gap, and a young generation of 400 MiB in place of 192 | 26.2 / 22.9 / 36.9 | 4.5 / 4.6 / 4.6 |

We had expected fewer collections to shorten the tail, and it doubled. We suspect the first touch of fresh memory, which a
virtual machine pays dearly for, but did not confirm that. A smaller young generation is the next thing to try.

## Hedging against short timeouts

When a node is silent for 20 ms, a client can ask a second one as well, or give up on the first. Nodes of 2 cores, with a
burst of 600,000 cuts/s for 200 ms in every two seconds, and a follower frozen for two of the eight. The generator was late
in the bursts, so every run is void; the difference is large enough all the same.

| | Cut p99, ms | Longest wait, ms |
|---|---|---|
| **Hedging** | 164 / 124 / 90 | 227 / 168 / 141 |
| Timeouts (`b71a7e2`) | 2,753 / 578 / 1,573 | 3,097 / 811 / 1,942 |

A burst makes every node slow at once. A timeout then throws away an answer that was about to come, and pays for a new
connection, which makes the nodes slower still.

## A pause of the leader

A follower's round asks only the leader, so the leader's every collection stopped the cuts on all three nodes. A follower
now asks the other voters once two rounds are unanswered, which on loopback is after a millisecond. Unless an entry is
under way, their equal logs confirm the cut.

This is by reasoning: we have not shown a gain. Near capacity, where the leader is often late, it cost a little (the first two
rows above), and we did not measure it apart from the widening gap, which makes it rarer.

## Overload

We had planned to shed load at the nodes, and found that clients do it better. Each has one request under way, and gathers
the cuts that are asked for meanwhile into the next. So the busier the nodes are, the more cuts a request carries, and the
queue can never be longer than the number of clients. Refusing a request would cost a node as much as answering it.

## A cache that fed the collector

`workloads/range/churn.json` had a p99 of 20 ms in every second, and its nodes promoted 28 MB a second. Each event loop kept
up to 48 MB of encoded tables, and admitted any that it saw twice in about 500 misses. Among 5,000 tables, those lived just
long enough to be copied twice. A loop now remembers seven misses, and keeps 128 tables at most. On a shared machine, every
run void:

| | Before | After |
|---|---|---|
| `churn`: p99, ms | 21.0 / 20.1 | 10.4 (remembering one miss) / 11.2 |
| `churn`: MiB resident | 1,073 / 850 | 705 / 643 |
| 300 tables of 256 lanes: p99, ms | 7.2 | 6.9 |

The nodes' use of their cores did not change. A table that is not kept is sent as whole bounds, where it might have been a delta.
