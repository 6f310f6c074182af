# Sharing an event loop between principals

Date: 2027-01-05. Area: security. Status: decided.

> **Question.** How does one principal's small cut get past another's costly ones on the same event loop?
> **Choice.** No piece of work on a loop is long. A cut of several large tables is encoded in steps, large replies are encrypted in pieces, costly JSON is made on other threads, and a principal's turn lasts 1 ms.
> **Deciding number.** Under cold binary cuts of 9 MB, another principal's median cut took 18 to 33 times as long as usual. Now it takes 3 to 5 times.
> **Status.** Built. The code is `ReadQueue`, `BinaryCut`, `FairSender` and `JsonCuts`. The p99 under the heaviest attack is still poor.

## The problem

An [independent review](hostile-readers.md) found that a key which may only read could slow everybody's cuts and commits. Principals already took turns of
5 ms. But a turn could end only between two requests, and one request could take the loop for tens of milliseconds, in three ways:

1. Encoding up to 128 tables into one array, which doubled as it grew.
2. Encrypting the reply. TLS works through everything that it is given before it returns.
3. Encoding and compressing the JSON of up to 128 KiB of tables.

A small cut needs its loop two or three times, to be read, to be answered after the quorum round, and for TLS. It waited for such a request each time.

## The options

Only the last was built, with two lengths of turn.

| Option | Why not, or why |
|---|---|
| Charge measured CPU time, and make a principal in debt rest | It covers every kind of cost. But whoever arrives during a long request still waits for all of it, and the loop idles while an honest heavy reader rests. |
| A quota of bytes for each principal | No one number suits both a Fleet's analysts and a small node. |
| Encode large binary cuts on other threads | Encryption, which is most of the cost, stays on the loop. Replies on a stream could overtake each other, and the loop's cache of deltas is not thread-safe. |
| **Make every piece of work short, and keep taking turns by time** | The loop never idles, and a stream's replies keep their order. A cut of one table, which is the main job, is written as before. |

A cut in steps takes all its tables from the catalog at its first step, so it is still one version. Its reply refers to the cached encodings and copies none.
A node without security has one principal, so it keeps turns of 5 ms and sends replies whole.

## Measurements

One secured voter had 4 cores of a VM and a heap of 2 GiB, and the clients had the other 4. The attacker kept 16 connections busy. The other principal
alternated small cuts and commits. These are its waits in milliseconds, as p50 and p99 over 6 s. "After" is the code of `aebbe7c`, measured just before it was
rebased, and is the worse of two runs.

| Attack | Cut, at `e414660` | Cut, after | Commit, at `e414660` | Commit, after |
|---|---|---|---|---|
| None | 1.3, 4 | 1.1, 4 | 5.0, 13 | 3.9, 9 |
| 12 wide tables, binary and cold | 44, 465 | 4.9, 135 | 46, 1,822 | 14, 531 |
| 2 wide tables in JSON | 1.3, 12 | 1.2, 7 | 5.4, 21 | 5.0, 21 |
| One of 300 medium tables, in JSON with gzip | 9.8, 24 | 1.9, 9 | 12, 29 | 6.6, 18 |
| 32 small tables, in JSON with gzip | 6.1, 15 | 2.2, 8 | 9.9, 21 | 6.5, 15 |
| 128 small tables, binary and pipelined | 9.6, 33 | 3.9, 17 | 12, 30 | 9.1, 25 |
| Over a million cheap cuts a second | 10, 17 | 2.6, 8 | 11, 27 | 6.4, 21 |

In the first attack the attacker now gets about half as many cuts, and is disconnected once or twice a second, when its unread replies pass its share of memory.

With turns of 0.2 ms the last two attacks did not raise the median at all. But a saturated node then answered 3 to 9% fewer of Tidewater's requests, so we chose 1 ms.
With that, we ran Tidewater's workload against one node of 3 cores, before and after this change, in nine pairs of which six were secured. The p99 after was 0.7 to 1.35 times
the p99 before, and the node's CPU was the same. The p50 was higher in six pairs. The VM was so noisy that every p99 was 18 ms or more, so a cost of a few percent would not show.

To repeat it, with a secured node at URL and the jars of a release in `lib`:

```sh
java -cp 'lib/*' harness/cut-cost/CostlyNeighbour.java URL SECRETS_DIR 6
```

## What is left

- The smallest step is one table, which takes about a millisecond for each megabyte.
- The GC is shared. A reader that cycles through more large tables than the cache holds makes pauses of 15 to 40 ms.
- Reading and parsing requests, and TLS handshakes, are not done in turns.

## Wrong guesses

We expected large JSON cuts to be the worst, but they already ran on other threads and did little harm. We expected a turn of 0.2 ms to cost a busy node
about 1%, and it cost several times that.
