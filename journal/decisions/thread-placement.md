# Where the threads run

Date: 2027-01-04. Area: catalog. Status: decided.

All figures are measured. "Quiet" is a machine of 32 cores that ran nothing else.

## A wrong conclusion

[The second round of tuning](../runs/second-tuning.md#the-scheduler-was-not-the-problem) tried pinning and short time slices, saw no
difference, and said that the scheduler was not the problem. It was. Those were separate runs, whose p99s differ by half from
one to the next, and their generator was itself late.

Near capacity the nodes still used only 1.35 of their 2 cores, while their event loops spent half as long waiting for a core as
running on one. So we tried again, with a better method: **one run switches between the variants every 530 ms**, by the wall
clock, and each cut is counted under the variant of its moment. All variants then share the machine's moods and the compilers'
progress. It cannot show what a variant does over longer than that, and the figures in docs/ come from ordinary runs.

## What we found

| Cut p99 in ms, quiet | 160,000 cuts/s on 2 cores | Tidewater on 4 cores |
|---|---|---|
| As it was | 21.3 / 19.1 / 15.4 | 1.30 / 1.62 / 1.36 |
| Each event loop pinned to a core | 16.4 / 12.7 / 16.4 | 1.69 / 1.36 / 1.38 |
| Short slices: 0.4 ms for event loops, 0.1 ms for the peer loop | | 1.44 / 1.45 / 1.49 |
| **Both** | 11.5 / 8.8 / 13.4 | 1.32 / 1.37 / 1.22 |
| Both, and rounds every 125 µs in place of 250 | | 1.35 / 1.27 / 1.20 |
| Both, and compilers at nice 10 (on the right, with those rounds) | 11.9 / 8.5 / 10.3 | 1.17 / 1.24 / 1.15 |

On a shared machine with Intel processors, at 200,000 cuts/s, pinning took the p99 from 25.9 to 12.2 ms, and from 17.9 to 7.0.
At Tidewater's rate there, short slices took it from 1.20 to 1.03 ms. But pinning raised the p99.9 from 3 or 4 ms to over 15,
in three variants of four. We take it that something else had a core, and the loop could not leave.

So `ThreadAffinity` always gives short slices, and pins only while the node uses over 55% of its cores, and has as many of
them as loops. These kernels are set to pack threads on few virtual cores, so others may gain less. The ceiling and
ZooKeeper get no such help in our comparisons.

Rounds every 125 µs take 0.05 to 0.1 ms off the median, for about 0.25 of a core on each node. We kept that for nodes whose
cores are under 40% busy. At first that counted only their own work, so a node that others had starved ran rounds at the full rate.

## What lost

- **A peer loop that spins** and never sleeps. Rounds took 20 µs in place of 100, and the median fell from 0.56 to 0.43 ms. The p99
  rose from 1.2 to 3.3 ms, which is about one slice: we think that the loops it woke were queued behind it.
- **Compilers at a low priority** gained a little. But on a machine that others keep busy they would hardly run, a node needs
  them most just after it becomes leader, and an unprivileged process cannot raise a priority again.

## What is left

At 200,000 cuts/s, 69% of a node's time is in the kernel. Half of all is `send`, and nearly half of that is waking the client's
thread, which only a client on the same machine costs it. At Tidewater's rate the peer loop spends three quarters of its
time in system calls, most of them to wake somebody.
