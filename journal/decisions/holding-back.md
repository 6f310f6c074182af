# Holding entries back

Date: 2027-01-04. Area: catalog. Status: decided.

**Status.** Removed, because [it no longer gained anything](../runs/earning-their-place.md). A node still serves exactly the entry that its round confirmed.

All figures are measured. Most come from runs that switched between the variants twice a second, for the reason given in
[thread-placement.md](thread-placement.md). "Quiet" is a machine of 32 cores that ran nothing else.

## The problem

Two rounds of tuning had hardly moved Tidewater's p99, and we had never asked what it was made of. So we timed each cut's
four waits on the nodes. In µs, at 50,000 cuts/s on a shared machine:

| p50 / p99 | For its round to begin | For the round | For entries to be applied | For its event loop | In all |
|---|---|---|---|---|---|
| On the leader | 160 / 420 | 80 / 230 | 0 / 0 | 80 / 300 | 350 / 790 |
| On a follower | 160 / 410 | 100 / 350 | 0 / **450** | 80 / 290 | 370 / 1,170 |

A follower learns of a commit from a round, and that round's cuts then wait while it is applied. Forty commits a second
seemed too few to matter. But each stops a follower for half a millisecond, in code too seldom run to be compiled well, and
that is 2% of the time: just enough to set a p99. With a burst of commits the same wait reached 109 ms.

## Options

| | Verdict |
|---|---|
| Wait only for entries that touch the cut's table | Not built. A cut carries the catalog's version, which is not known until every entry is applied. And Tidewater has one table |
| Limit how much is committed but not applied | Not built. It bounds a burst's harm, but not that of one large commit, and does nothing for Tidewater |
| Work each entry out while it is being synced | Built. It leaves the follower's wait to *hear* of the commit. [bursts-of-commits.md](bursts-of-commits.md) has its figures |
| **Reveal an entry only once the followers have applied it** | Kept |

A cut has to include only what was acknowledged or served before it. So the leader may apply an entry and say nothing for a
while, as Kafka does with its high watermark. Followers say in each round how far they have applied, and hear two numbers back:
what they should apply, and what they may serve. By the time the second reaches an entry, they have it.

A follower is then usually ahead of what it may serve. That costs nothing here, since a catalog is an immutable value: the
barrier keeps the last few, and serves exactly the one that was confirmed. It also made the rules simpler. The leader no
longer tracks what its messages have given away, which had been the cause of two bugs.

| Tidewater, cut p99 in ms | Without | With |
|---|---|---|
| Quiet | 1.46 / 2.17 / 1.52 | 1.30 / 1.62 / 1.36 |
| Shared | 1.37 / 1.37 | 1.16 / 1.23 |

The p99 of the wait for entries is now zero. We did not compare this with working ahead, run against run.

## What it costs

- **A commit waits for the slowest busy follower**, where it used to wait for the quickest one's disk. On a shared machine
  Tidewater's commit p99 went from about 5.7 ms to between 7 and 9. Between distant voters it is up to two round trips more.
- **A slow follower could slow all writers.** So it is waited for for 20 ms at most, and after that not at all for a second.
  One that has begun no round for 5 ms is not waited for either. These times decide who waits, and never what is answered.
- **Hand-offs a second fell.** At first the leader also waited for followers with 170 reads a second, which are slow to report.
  It now waits only for those whose rounds are usually under 3 ms apart. On a shared machine, alternating, that took
  `--mode commits` from 55,620 / 55,872 / 58,374 to 59,153 / 57,197 / 61,300. That is still below the rate before this round of tuning, and we have
  not found out why. In a profile of the leader there, the event loops take 28%, applying 28%, the collector 11% and snapshots 6%; the
  throttle takes under 3%. It uses only 1.55 of its 2 cores, so the movers are waiting for something. [Pinning](thread-placement.md) is a suspect.
- **Reading with no leader needs more.** Equal logs used to confirm any entry that the asker had applied. Now it must
  have heard that the entry was revealed, or the next read through the leader could go back. A busy node hears within a
  millisecond. One whose readers have gone runs a round five times a second for the purpose, and
  waits for the election if an entry has come since.

An independent review found that our first rule for forgetting old catalogs could starve a follower whose leader was slow to
apply, and that a node kept the catalog of its last read for ever. It keeps them longer now while it has readers.

## Which followers are busy

The limit of 3 ms between rounds did not do what we meant. In `--mode commits` a follower's rounds were 2 to 7 ms apart, and a count showed
that 40 to 47% of the entries were held, for the sake of a few hundred reads a second. On the quiet machine, a limit of 0.5 ms took the hand-offs from
55,661 / 61,393 a second to 61,932 / 63,623.

We nearly kept that. But a node that is short of cores spaces its rounds a millisecond apart, so it would have lost the
holding just when it has most readers. Now each round says how many reads it is for, and the leader waits for a follower with over 2,000 a second.

## A silent voter

With the waits timed, the seconds in which a node was frozen stood out: a p99 of 8 to 18 ms in each, long after its clients had
left. The leader asked both followers in every round. A frozen one came to owe thousands of answers, and we take the stall
to have been the peer loop failing them all when it gave the connection up, once a second.

A round now asks only the voters that made the last majority, and the others when those are late. No voter is asked
while it owes 128 answers. One run each, on a shared machine:

| Cut p99, ms | Before | After |
|---|---|---|
| `follower-faults` | 5.1 | 3.2 |
| `tidewater-failover` | 4.8 | 3.4 |

On the quiet machine `tidewater-failover` then had 5.1 to 6.3 ms, which is what it had before. So there something else sets its p99.
