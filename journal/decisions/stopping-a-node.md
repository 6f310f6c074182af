# Stopping a node

Date: 2027-01-04. Area: catalog. Status: decided.

## The problem

A node used to hand over its leadership at SIGTERM, and then die. Requests under way were cut off, all its clients moved at one
instant, and the other nodes answered writes with 503 until the next leader was known. The Java client hid that by retrying.
A plain HTTP client saw failures at every upgrade.

## Choices

| Question | Chosen | Not built |
|---|---|---|
| How does a Java client learn to move? | Its next request gets 503, which it already takes to another node | A new frame for "go away". It would need a list of the open streams, and a change to every client |
| When? | Each stream at its own moment within half a second | All at once, which is what a kill does |
| What of writes during the hand-over? | The node that took one holds it, and sends it again under its id | Leaving it to the client. Few HTTP clients retry a POST |
| Is the log closed in order? | No. The disk must be right after a kill anyway | A second way to stop, which few tests would take |

On the way of a cut this costs one volatile read.

## Measured

Tidewater's 50,000 cuts a second for 60 s, while the leader was stopped and restarted three times. One run each, on one
machine whose 32 cores had a load of 40 to 55. The generator was late in both (2.6 and 4.0 ms at p99), so both are void as
figures for latency, and only the contrast means anything.

| Stopped by | Cuts failed, wrong | p99 | p99.9 | Longest | Commits, p99 |
|---|---|---|---|---|---|
| SIGTERM | 0, 0 | 5.8 ms | 17 ms | 45 ms | 16 ms |
| SIGKILL | 0, 0 | 9.2 ms | 126 ms | 264 ms | 60 ms |

A node was gone 1.4 s after SIGTERM. In a run at 20,000 cuts a second, the three hand-overs took 31 to 37 ms, by the logs.

## A wrong guess

We first held a write for 250 ms, thinking that far more than a hand-over needs. `RollingRestartIT` then failed on the busy
machine: the old leader took 317 ms to follow the new one, and answered a write with 503. It is now a second. That has a price.
A node without a leader now takes a second to refuse a write, where it did so at once. The Java client asks another node sooner than that.

The test was then also made to accept any failure that had taken a second. An independent review took that back: it would have
passed a hand-over that hangs. Every request must get a 200.

## A hand-over that fails

The library then leads on in the same term. The node began a new leadership, and forgot which commits it had told its followers of
meanwhile. With a slow apply thread it could confirm a read below what a follower had served. The same review found that, and
`FailedHandOverTest` shows it. The node now remembers what it has announced, whether or not it knows that it leads.
