# Fewer round trips in the front

Date: 2027-01-08. Area: queries. Status: in use.

> **Question.** Why is `loadTable` slower beside bad records, statements and S3's delays, and how soon does a killed front answer at the full rate?
> **Choice.** The front uploads a snapshot while it looks up the dead rows of its new files, and uploads another if it finds any.
> **Deciding number.** Beside bad records, masks took 50 of the 68 ms in which a publish was found, at the median on crowded cores.

## The requests that a caller waited for in turn

They were counted in JFR's socket reads and waits, on a scaled-down Tidewater.

| A version with | Before | Now |
|---|---|---|
| A publish | head, upload | the same |
| New rows in the row store, once any origin is dead | head, origins, upload | head, then origins beside the upload |
| A publish with a bad record | head, dead file, origins, upload | head beside dead file, then origins beside the upload |
| An `UPDATE` | about eleven for one manifest and its file, then as in the row above | four for those, and the dead file beside them |

**The guess never reaches a caller unchecked.** The masks are made as before, and the early snapshot is used only if they equal its own. Nothing is uploaded early for a keyed table or a statement, where the guess would always be wrong.
Trusting that no segment has a screened record would spare the origins too. It was not built, since two releases may judge one record differently.

Origins are also decoded run by run. That is the only change with a gain of its own measured: for 10 million in runs of 312, the best of ten reads took 9, 12 and 12 ns of processor time a row, against 22, 20 and 17, in turn on a busy machine.

## Figures

**Each is one run** of Tidewater at 400,000 events a second, of 20 or 30 s after 28. No answer was wrong. All but the first ran in pairs, on 16 cores each. "Waits" are the seconds for which the VM's cores waited for its host.

| Run | Waits | `loadTable`, ms | Otherwise |
|---|--:|---|---|
| `--bad-percent 0.1 --queries 5`, 32 cores | 79 | p95 29, p99 50 when rounded. [Earlier runs](busy-tables-with-dead-rows.md) had 65 and 74. | Freshness p99 0.85 s; earlier 1.2 and 1.3 |
| Bad records and SQL; ba963e03, then new | 224 | void | The producers were 29 to 34 s late at the median |
| Statements; ba963e03, then new | 336 | void | They were 46 s late |
| `--s3-delays` | 92 | p50 56, p99 405 | A publish took 48 ms to find, 7 to encode and 90 to upload |
| The same with `-Dfedcat.front.reads-stores=true` | 92 | p50 494, p99 1,425 | 253 ms to find. The front took 8.4 s a million events, against 2.2, and the pool fell behind. |
| `--fault kill-front`, ba963e03 | 109 | slowest 3,623; p99 87 from 15 s on | It first refused connections for about 1 s, and searched for 2.0 |
| The same with a warm-up | 109 | slowest 6,011; p99 60 from 15 s on | It searched for 3.9 s |
| The same with `--fronts 2` | 5 | slowest 1,121; p99 215 from 15 s on | No call failed. The balancer's patience is 1 s. |
| `--corrections 10000 --correct scattered` | 5 | p99 130 | A correction took 37 ms to find, about half of that for masks, and 14 to encode |

**My wrong guess** was that half the VM carries this load with SQL. It does not on a contended host, so old and new were not compared, and statements have no new figure.
The origins still take longer than the upload beside them: with bad records a publish needed 24 ms, of which the head took 7.

## What lost

**Reading new rows from their stores** is the second design for S3's delays. It needs no head, so a caller waits for one upload only. But decoding and encoding a publish takes far longer than the 30 ms of a GET.
It is behind its switch. Both designs miss 50 ms, and [the floor](a-snapshot-costs-only-its-change.md#the-floor) is 70.

**A warm-up** made an S3 client and a manifest while the front began to listen. It is in the commit "Warm up a starting front's file stores while it begins to listen". One noisy pair showed no gain, so it was taken out.
**A single killed front misses 3 s,** at about 4.7. At 10,000 events a second its classes showed the steps: it listened at 0.7 s, had an S3 client at 1.2, the file stores' manifests at 1.6, and began to upload at 2.0.

## Smaller splits

With `-Dfedcat.front.small-splits=true`, [Trino's scan of a keyed table](keyed-tables-in-trino.md) took 2.5 s at the median of seven, against 3.8 for Flink's table and 0.64 with no deletes. That is one run on eight cores, and half is **missed**.
An earlier run without the switch had 3.0 and 3.2. It stays off: the test for Spark and Flink makes too small a table to be split, so only Trino has read such splits.

## A quarter of an hour

At ba963e03 the p99 was 43 ms. The slowest call of a second rose from about 22 ms to about 38, and the cause was not found. The front's resident memory was 1,788 MiB after 95 s and 2,114 at the end, with `-Xmx2g`.
In the last six minutes it grew by about 30 MiB. Its live heap was not recorded.
