# Checking every cut of a benchmark

Date: 2027-01-04. Area: testing. Status: decided.

## The problem

A benchmark that samples its answers can be made faster by a bug. We wanted the whole content of every cut checked, at
hundreds of thousands a second, from several processes, without the check showing in the waits. Three things are in the way.
A cut can show a commit before its writer has the receipt. Receipts of 64 movers come in any order. And two machines have
no common clock.

## Options

These were weighed on paper. Only the last was built.

| Option | Why not, or why |
|---|---|
| Record every cut, and judge afterwards | 4 KB a cut is 1 GB a second at the Fleet's rate. |
| Send every commit to every generator, and compare whole tables | Each generator replays all 50,000 commits/s and keeps every version of every table. |
| Compare cuts with each other | It misses a catalog that is wrong in the same way for everyone. |
| **Send a fingerprint to the table's writer** | The record is 16 bytes a commit, and readers need none of it. |

A client's next table shares with its last whatever did not change. So the fingerprint of the bounds is a weighted sum,
which is updated for the lanes that differ, and that of the schema is kept while the lists are the same objects. The price
is a poor error message: it names the table and the versions, not the field.

One rule replaces the clock: a commit that is sent after a version was seen gets a higher one. So when all the commits that
were under way at that moment have their outcomes, the record is complete that far. A sighting waits until then.

For freshness across machines we pass on the highest known version, in place of comparing times. That can miss a cut that
is stale by less than the message takes, but it never accuses a right one.

## What it found

- The first run had 27,235 wrong answers. The record was wrong: it did not know that attaching a source exposes its fields,
  and `Field`'s documentation did not say so. It does now.
- ZooKeeper gave a stale read after `sync`, in a short run whose faults included isolating its leader.

## What went wrong in the measuring

All these figures are single runs on a quiet 32-core machine, with windows of 3 to 12 s.

- **One try for each rate.** The ceiling passed 91,701 cuts/s with p99 at 2 ms, and the search ended there because one try
  at 100,000 had 64 ms. A low ceiling flatters us, so a failed rate now gets a second try, on every system.
- **The cold workload was void.** In second 0 the generator was 8 ms late at p99, and under 1.2 ms in each of the other
  eleven. That second has the run's first manifests. We guessed that they send the decoder back to the interpreter, and
  the generator now rehearses every sort of cut beforehand. We did not confirm the guess with a profile.
- **Our proxy cost ZooKeeper 20 s of an election.** It accepted a follower's connection before the new leader listened, and
  then dropped it. A refusal is retried, but that was not. The proxy now waits for the listener. This was seen on a busy machine.
- **ZooKeeper's settings mattered.** At 25,000 cuts/s from 2,300 clients, on nodes of 2 cores:

  | Settings | p50, ms | p99, ms |
  |---|---|---|
  | NIO with its worker threads, the default | 2.06 | 61 |
  | no NIO workers | 1.68 | 12 |
  | no NIO workers or commit workers | 1.62 | 78 |
  | the same, with asynchronous sending | 1.57 | 31 |
  | **Netty, no commit workers** | 1.17 | 12 |

  These five runs were void, at 1.1 to 1.7 ms late, and their p99s are mostly noise. We chose by the median. Someone who
  knows ZooKeeper better may well get more from it.
