# How the demo knows that it passed

Date: 2027-01-04. Area: testing. Status: decided.

## The problem

A demo that prints "no duplicates" from the system's own counters proves nothing. It must judge from outside, hit crash
windows that are microseconds wide, and do so in about a minute on two cores.

## The check

The demo enters each event, correction and schema change in a ledger before it sends it. It then runs `SELECT *` again
and again, and compares every value.

A count and a checksum would be cheaper. But while a correction is in flight either value is right, and a sum cannot say
which row is wrong. Comparing row by row gave 64 checks of up to 117,500 rows on two cores, which is enough.

The check takes one thing from the system: how far each partition was published in the query's cut. A catalog that
published nothing would pass that. So those bounds may never go back, and the last check must show every event that was
written. Corrections and the new column are judged by the demo's own clock, and not by versions.

`AuditTest` plants each kind of wrong answer. `VerdictIT` has a mover drop one row through a real commit, and sees the
verdict turn.

## Hitting the windows

Killing a mover at a random moment would almost never land between its copy and its commit. So the victims are real
movers in processes of their own, whose listener waits at that step. The signals are real. For the third failure, 64
movers wait there at once, so "64 in flight" is seen and not hoped for.

Each line of the story is printed only after the demo has seen what it tells of. If that does not happen, the demo fails.

## Measured

On a shared machine, with other work on the same cores:

| | Seconds | Queries | Hand-offs |
|---|---|---|---|
| 32 cores, two runs | 54, 54 | 94, 93 | 252, 252 |
| 2 cores, two runs | 65, 72 | 64, 66 | 267, 288 |

In the first run on two cores a victim took 6 to 9 seconds to start and copy. Starting them all beforehand would hide that, at the price
of three more idle JVMs. The run is short enough without.

## Leaving nothing behind

A shutdown hook ends everything on Ctrl-C. It cannot run after SIGKILL, and a frozen mover cannot notice that its parent
has gone. So the workers are also given to the local cluster's reaper, a shell that kills them when its pipe closes.
After SIGKILL only the temporary directory stays.

The first version left its directory behind on SIGTERM too. The main thread took being stopped for a failed run, and
asked for the logs to be kept. `DemoIT` now stops the demo while a mover is frozen.
