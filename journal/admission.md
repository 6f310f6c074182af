# Admission control

> **Question.** What must nodes and clients do, so that an overload or a long outage does not turn into a collapse?
> **Choice.** Bounded queues in an order of priority, one rule that tells a burst from a lasting overload, and a retry budget in the client. [docs/admission.md](../docs/admission.md) states the design.
> **Deciding number.** An independent review killed two voters for 30 s under the Fleet's load. Leadership then changed about 50 times in a minute, and two thirds of the cuts failed until the load ended.
> **Status.** In force. It overrules the timing of [overload.md](overload.md), and narrows the spreading of movers in [bursts-of-commits.md](bursts-of-commits.md).

## The problem

The nodes and the client had fourteen mechanisms against overload, and the review's outage got past all of them. Reading them again showed three gaps.

1. **Nothing bounded a client's retries.** During an outage each client asked node after node, and hedged while the earlier nodes stayed silent. So when service returned, each
   client had a copy of five seconds' worth of cuts waiting at several nodes, and connections to most of the others.
2. **Two parties each waited to see whether an overload was real.** A node took five seconds to call an overload lasting. The client then waited for half its timeout more. Callers heard
   of an overload only after 10 to 20 s.
3. **Movers yielded to readers that were not there.** 2,048 aligned hand-offs lagged 8 s on a catalog that served no cut.

The restarted voters also had to load ten minutes of history into their heaps. That cause is [removed separately](history-on-disk.md).

## What changed

| Before | Now |
|---|---|
| Unlimited retries and hedges | A token bucket in each client. Without tokens, a call makes one attempt at a time. |
| The node shortened its queue in five steps over 5 s, and the client kept its own account of pauses (`Shedding`) | The node has two states, a burst and a lasting overload, and changes after 1 s. The client keeps no account, and `Shedding` is deleted. |
| The leader always spread a burst of movers | It does so only while the voters' quorum rounds are for over 2,000 reads a second. |
| At most 8 full log entries under way, which allows 41,000 commits a second if an entry takes 50 ms | At most 24. |

The price of the second row is that a cold cluster which a crowd overwhelms for more than a second now fails some cuts, where it used to serve them seconds late.
A caller that prefers to wait says so with a longer timeout.

## Options that we only reasoned about

- **Credits that the leader grants to each connection,** in place of refusals. The client's fixed windows already bound what is under way, and once a retry shared the place of its first attempt,
  the leader's queue no longer filled at the Fleet's peak. Credits would have added a message and a state for no refusal avoided.
- **A fixed rate for movers, or a queue that drains in a fixed time.** Either would have replaced the rate that ramps up. But one table of 16,384 lanes needs 546 hand-offs a second for ever, and a client's window hides
  from the leader how large a burst is, so both would cap a steady load.
- **One budget for both retries and shedding,** so that a cut fails when the tokens run out. An outage empties the bucket, so the first refusal after it would fail cuts that could have been served.
