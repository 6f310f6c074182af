# Measuring on busy hosts

Date: 2027-01-05. Area: testing. Status: past.

## The problem

We ran the Fleet, its peak and the curve [again, at `7756620`](larger-runs.md). Nearly every wait was three times what it had been,
and nearly every run was void. Was that the code or the machines? † marks a void run. Each figure is from one run.

| | `37c806d`, calmer hosts | `7756620` |
|---|---|---|
| The Fleet: cut p99, commit p99, ms | 17.4, 19.6 | 49†, 41† |
| The ceiling's cut p99 | 6.8 | 34† |
| Joins of a replica and a voter, s | 9, 24 | 13†, 26† |
| The peak: commits/s; cut p99, ms | 50,785 for 11 minutes; 82 | 46,208†; 236† |
| Its ceiling's cut p99 | 21 | did not start |
| Its leader in pauses | 5% | 17% |
| Cuts/s on 3, 6, 12 and 24 nodes, thousands | 50, 65, 156, 262* | 14†, 28†, 71†, 110† |
| The ceiling's | 85, 143, 262, 440* | 50, 65†, 131†, 220† |

\* At `0194f40`, with the client of `666f37a`. That was 65%, 77% and 65% of linear, which misses our 80%.

## Mostly the machines

The ceiling slowed as much as the Fleet did. And `37c806d`, built again and run on the same busy machines minutes later, gave 18†, 39 and
71 thousand on 3, 6 and 12 nodes. That is up to 40% more than `7756620`, in slightly calmer minutes, and far below its own earlier figures.

## Two things may be ours

- **The peak's leader** lost only 0.07 of a core to its host, yet paused over three times as much. Between the commits we lowered G1's goal
  for a pause from 10 ms to 4. We ran out of machine time before we could try the peak with 10.
- **A sudden rise on small nodes.** Since [overload.md](../decisions/overload.md), a node turns away a burst of connections, and those clients wait a second or more.
  On 6 nodes, the step to 30,000 cuts/s had a p99 of 1,581 ms, against 127 ms at `37c806d`. On 3 and 12 nodes nobody was turned away.

## What did not make the runs valid

- **Choosing machines.** A busy loop showed almost no stolen time on machines that lost two cores under our load. A loop that sleeps often shows
  it. But it wanders within minutes: three voters that we chose as calm lost 1.2 to 1.9 cores each during their run.
- **Freeing the generators' readers.** Pinned, each waited for its core 10 to 15% of the time, we take it behind the tunnel. Unpinned and at the
  tunnel's priority, they were about 1.1 ms late instead of 1.4, until the hosts grew busier.

## A slow replica is not cheap

We had believed that a slow replica costs its voter less than a quick one. Held to 2 Mbit/s, it hears nothing for 80 ms, leaves its voter, and
asks the next for all that it lacks, again and again. The valid run's p99 did not rise, but each voter sent ten times as much. The replica
now [limits what it asks for](../decisions/read-replicas.md#a-thin-link).
