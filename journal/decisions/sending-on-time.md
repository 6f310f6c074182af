# Sending on time

Date: 2027-01-04. Area: testing. Status: decided.

All figures are measured, in single runs with windows of 6 to 25 s. "AMD" is a quiet virtual machine of 32 cores. "Intel" is
24 cores of a shared one, which is quicker in the kernel. A run is void if its generator is over 1 ms late at p99.

## The problem

Nine of the twelve large workloads were void, and so were the runs of commits and of overload. The fleet lost 92% of its cuts.
On Intel, at 140,000 of its 250,000 cuts/s, the generators filled their 12 cores and were 3 s late. A profile of one of them:

| Share | What |
|---|---|
| 62% | the event loops |
| 16% | the optimising compiler, nearly a minute in. Each of four generators compiles everything again. |
| 10% | the collector. A generator made about 1.2 GB of garbage a second. |
| 3% | the thread that paced the cuts, without the wake-ups that it caused |
| 2% | telling the other generators the highest version, in JSON, every 0.2 ms |

All of these shared the same cores. We took it that a cut was late whenever another thread stood before its loop, or Shenandoah
slowed an allocating thread, and did not tell the two apart.

## What we did

**Each thread of readers paces itself, on a core of its own.** It sends what is due when its timer fires, and after each
reply. Everything else shares the remaining cores. All systems get the same treatment.

This has a price. A thread that is full now stays on time while its replies queue, where it used to be late. No wait is
shortened by that, but a valid run could blame the catalog for the generator. So the report says how busy those threads were.

**A table is held as it was sent until its second use, and decoded from then on.** Before, a client with many tables decoded
what it held and encoded the result for every warm cut. Now it never encodes, and a table that is used once is still one array.

**A reply is read once and copied once.** Netty shrank its receive buffer to fit the deltas, so a whole table took several
reads and a growing buffer. Copies of replies had been a quarter of the garbage.

**The collector starts at 40% free and does not pace.** Its own rule also ran the first five cycles back to back.

**Generators on one machine share the highest version in memory.** That is cheaper, and the check no longer has a blind 0.2 ms.

**Under a large load the compiler runs on any idle core, at idle priority,** with less inlining, and the writers run during
the ramp so that it sees all the code. We changed these together. `many-clients`, whose ten generators had two cores to
compile on, went from 14% failed cuts to none.

| p99; lateness, in ms | Before, AMD | After | |
|---|---|---|---|
| `wide` | 156; 3.5 | 3.6; 0.76 | AMD |
| `many-lanes` | 82; 52 | 6.1; 0.26 | AMD |
| `giants-and-dwarfs` | 159; 136 | 13.5; 0.65 | AMD. On Intel 6.4; 1.05, which is void. |
| `churn` | 171; 118 | 5.1; 0.17 | AMD |
| `corrections` | 7.6; 3.3 | 4.3; 0.16 | AMD |
| `slow-and-held` | 203; 178 | 5.9; 0.20 | Intel |
| `bursts` | 77; 58 | 4.4; 0.17 | Intel |
| `many-tables` | 108; 78 | 24; 0.18 | Intel. Later 19; 0.20. |
| `many-clients` | not run at its rate | 5.1; 0.25 | Intel |
| Cuts beside `--mode commits` | late by 1.3 to 1.7 | 59; 0.18 | AMD |
| 340,000 cuts/s on nodes of 2 cores | 28 to 35; 1.5 to 1.8 | 32; 0.20 | AMD |

The nodes changed in the same hours, so only the lateness is this work's alone. With the new generator and the old nodes, `wide`
was on time and still had a p99 of 207 ms.

On 8 and on 16 of Intel's cores, Tidewater had a p99 of 8.0 and 2.0 ms, under 0.2 ms late. With a heap of 19 GiB, which a machine of 32 GB
allows, `churn` on 16 cores had 11 ms. `corrections` on 8 was on time too, but filled its nodes of one core: 209 ms.

## The fleet is still missed

It is now served in full, but not on time. How the generators' 20 cores are best divided, on AMD:

| Readers + others | Failed | p50; p99, ms | Late, ms | Readers busy | Nodes, of 12 cores |
|---|---|---|---|---|---|
| 16 + 4 | 0.9% | 104; 4,915 | 3,015 | 91% | 10.6 |
| 15 + 5, five generators | 0 | 63; 254 | 7.7 | 93% | 10.8 |
| **12 + 8** | 0 | 33; 232 | 11 | 96% | 10.5 |

The host kept the first two waiting for its cores, which counts against them. With one spare core each, the collectors had
earlier fallen behind and stopped the generators for 3 to 14 s, so each now gets two. Three quarters of the fleet on 24 of Intel's
cores was valid twice, at 0.31 and 0.18 ms late, with a p99 of 172 and 247 ms.

A cut costs a reader's thread 40 to 55 µs. On Intel a third of that is the kernel, a sixth decoding, 6% the fingerprint, and the rest is spread
thin over code that meets each client cold. The nodes are nearly full too, so a better generator alone would not reach 10 ms.

## What did not help

- **Spinning** when a cut is due within 0.2 ms (`96f426d`, removed in `331222a`). At 340,000 cuts/s the median fell from 12.0 to
  8.2 ms and the p99 from 32 to 27. But the generator then shows 19 cores in place of 12, and no longer says what clients cost.
- **Looking for the reply once more before asking a second node** (`63d8650`, removed in `1d4d9f4`). We guessed that full threads were
  late because they sent copies of requests whose replies lay unread. The fleet was 14 ms late with it, and 11 without. Its late
  seconds recur about as often as the collector's cycles, and we have not found the cause.
- **Checking columns and fields with the position in a register.** We expected a third of the time. A cold cut of 10,000 columns
  went from 460 to about 400 µs, which was not worth a second way to check them.
- **Giving the readers all the cores that they could use.** What they took, the collector lacked.
