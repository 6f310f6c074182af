# A heavy table changes hands

Date: 2027-01-08. Area: workers. Status: in use.

> **Question.** For how long does the loss of a pool hide new events, at 400,000 a second? The target is 3 s, with every figure back in 15.
> **Choice.** A heavy table's claim is brief, an early hand-off cuts through no cached file, and a new pool warms up first.
> **Deciding number.** A frozen pool hid events for 19.5 s, and at best for 5.1 s. These runs missed the target. [Later ones](../runs/a-killed-pool-and-a-survey.md) reached the 3 s.

Every figure is of a **single run** of `bench-queries tidewater --pools 2 --queries 5 --leave 5 --fault ...` on a VM of 32 cores, unless it says otherwise.
The floor is the 1.5 s of a share's claim and one round of catching up, so about 2.3 s.

## First runs

They had 20 s of warm-up, which was **too short**: the producers were still seconds late when the fault came. So they overstate each fault. No answer was wrong.

| Fault | Build | Hidden, s | `loadTable` from 15 s after it, p99 ms |
|---|---|--:|--:|
| A pool is killed | before | 31.8 | 7,584 |
| A pool is killed | first design | 27.6 | 5,619 |
| A pool is frozen | first design | 19.5 | 5,884 |
| The leader is killed | before | 1.6 | 56 |
| The leader is frozen | first design | 4.5, and 8.3 before the fault | 62 |
| The only front is killed | before | 2.1 | 2,556 |

The new front refused connections for 4 s, and then needed 14 s to clear its queue. Only a second front can meet that target, and none was tried.

## The first design: a brief claim and a rehearsal

The publisher's share moved in 1.5 s, but the table's own claim took 10 s, without a renderer. It now takes 2 s. A pool that loses so brief a claim by a pause keeps its publisher.
A restarted pool took 62% of the lanes with a cold JVM, so it now first decodes and writes for nothing until eight rounds were quick.
**I expected this to be enough. It gained nothing that one run can show.**

## The stall of 6 s

All three runs with a lost pool had the stall of `loadTable` that [an earlier run](decode-before-publishing.md#measurements) had near its first hand-off. It came 8 to 10 s after the takeover.

A pool's first interval for a table is random, so that tables do not fall due together. If it was short, no cached file was wholly old yet, and the mover read the old rows from the log. That cuts through merged files
of two million rows, whose rest the renderer and each front must decode and write again. The front does so in its background search, and once its base is 10 s old, callers wait for it.

This was **reasoned from the code**, and no profile of a stall was taken. Such a hand-off now waits for the whole interval. In the two later runs every hand-off took whole files, and no search took over 1.9 s.
A row that is really overdue still cuts through its file, as it may after a long backlog, since a backlog's files hold a few lanes' whole history.

## The second design

It adds that fix, eight fetches for a backlog in place of four, and `nice` for the SQL server's runners. The benchmark asks for each new event until it shows, so each hidden second starts two more loops of queries,
each with a thread for every core. They starved the publisher that they waited for.

With 38 s of warm-up, a frozen pool hid events for 5.1 s. Freshness was under 1 s again after 13 s, and no `loadTable` took over 150 ms. **The gains of these three changes and of the longer warm-up are not separate.**
A time limit ended that run before its verdict on the answers. It also ended the run with a killed pool, on a busy host, while requests were still open. So that one had probably not recovered.

**`nice` was taken out again;** it is in the commit "Run SQL at a lower priority than the machine's workers". On 20 cores that others used too, a count then took 21 s at the median, so a killed pool hid events for 28 s.
`loadTable` took at most 1.2 s there, and again every hand-off took whole files.

The final build ran twice at 250,000 events and 2 queries a second, on those 20 cores. While the producers were on time, **a killed pool hid events for 2.2 s**, the last request over its target came after 12.8 s,
and `loadTable` had a p99 of 43 ms. While the machine's load was about 80, and events took 34 s even before the fault, a frozen pool hid them for 25 s. No answer was wrong.

A round's fetching, decoding, encoding and two PUTs still run in turn, so catching up is slow. Overlapping them is the next thing to try.

## Log to files, against Iceberg's sink

`bench-queries log-to-files [--sink]` at 250,000 events a second, for 30 s after 25 s. The four ran **side by side** on separate cores, and not in turn. Each file store had the right count of rows.

| Process | Seconds for a million events |
|---|--:|
| Iceberg's Kafka Connect sink 1.12.0, with six tasks on 11 cores | 13.2 |
| A pool, on 7 cores | **6.4** |
| With huge pages, regions of 16 MB and less inlining | 6.0 |
| With huge pages and the parallel collector | 5.6 |
| In another run, a pool on 2 cores that was offered 500,000 | 3.7 |

The roofline is 2.7. In a profile of a pool's first minute, on a crowded machine, the compiler took about half of its time, and three quarters of a front's. Decoding was 56% of the pool's Java samples and writing 18%.
No flag was adopted: one run is too few, and the parallel collector's full collections could outlast a claim of 1.5 s.

## Three pools

With `--pool-cores`, one pool on two cores published 474,000 of the 500,000 events a second that it was offered. Three such pools were offered 1,200,000, and had not moved them all 48 s after the load ended, when the limit ended the run.
So **2.4 times is not shown**, and there is no ratio. One pool still merges, moves and collects for all. A second design was not built.

## Replying before the upload

`-Dfedcat.front.replies-early=true` takes the PUT out of the callers' path, and is never stale. But an engine's first GET then races that PUT, so it stays off.
In one run with S3's delays on a crowded machine, 11 checks of a snapshot found no manifest list. That run was overloaded, with a median of 12 s, and its rival hit a time limit, so the gain is unknown.

## Other traffic

Single runs of `log-to-files` for 30 s, on four crowded cores, all had the right count. A pool took 15 s a million for 50,000 Avro events a second, 17 s for as many in bursts with three hot partitions,
and 90 s for 10,000 a second with 58 columns. At such rates the compiler and each round's fixed work probably dominate, so these rank nothing.

## A quarter of an hour

This had 25,000 events a second and a retention of 30 s, on four cores of a machine whose load rose to 200. None of 51,902 answers was wrong. The cache's files rose to 6,644 in nine minutes, and then fell to 3,176.
The pool's heap after a collection moved between 92 and 370 MB with no trend, though its resident memory rose from 1.1 to 1.7 GB. The file store stalled twice near the end, and 469 calls of `loadTable` timed out.
