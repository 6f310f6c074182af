# The steps of hand-offs into a row store overlap

Date: 2027-01-08. Area: workers. Status: past.

**This is not in the product.** The code is in 2d4f823c, fc4b2dac and ea50e84f, and its tests in 050f2acb.

## The problem

[With all events through PostgreSQL](through-the-row-store.md#measurements), 242,000 to 289,000 of 400,000 a second moved, while 20 of 32 cores were idle. One hand-off ran at a time, and did its steps in turn.

## The roofline

A row store's lane takes one staging for each claim, and a log's hand-offs must commit in order. So a hand-off lasts at least as long as one lane needs for its file: 100,000 rows at 3.1 s a million, or 0.3 s.
The heap holds about six such files beside the next six, which gives 1.9 million rows a second.

## Options

| Option | Outcome |
|---|---|
| **A release ends the other movers' rest** | Built. A pool's mover that found all lanes held told all 16 to rest for 0.9 s, and so also the one with the backlog. This was found by reading |
| **Keep the claim and the plan, and read the next files meanwhile** | Built. No read begins after four seconds. The log is still checked before each read, and each hand-off has its own write claim, with 40 ms between them for other writers |
| **Encode the cached files beside the staging** | Built. They are signed and uploaded only after it |
| Upload them beside it too | Rejected. Only the store refuses a revision's number that was used before, so a signed file could vouch for other rows than the lane has |
| Stream files into the staging, and hold no rows | Only reasoned. It would use all 16 lanes with any heap, but wait for S3 inside a transaction, and decode each file twice |
| Stage two hand-offs at once | Only reasoned. The heap bounds the rows in flight, and a corrector needs all lanes |

The memory's budget is the same. Each read takes half of what is left of it.

## Measurements

One run on 16 cores, with timers added between the steps. Other work shared 12 of them from about the middle of the measurement. None of 18,322 answers was wrong.

```sh
bin/fedcat bench-queries tidewater --minio MINIO --no-yardstick --route rows --leave 4 --retention 10 --queries 1 --load-tables 200 --warm-up 38 --seconds 45
```

| | |
|---|--:|
| Rows that entered the row store a second, of 400,000 | 374,900 |
| The log's oldest event, which is due at 31 s: median and most | 31.7, 34.1 |
| PostgreSQL, s a million rows that entered | 5.9 |
| `loadTable`, p50 and p99 ms | 1.7, 103 |
| From an acknowledgement to an answer, p99 ms | 1,152 |
| A batch of 100 corrections, median and most ms | 684, 2,596 |

The backlog did not grow, and the movers sometimes found nothing due. They move up to 3 million rows under one claim, so a window of 45 s does not show the offered rate exactly.

| A step of 45 hand-offs of 588,000 rows | Mean ms |
|---|--:|
| Asking for ages, planning and checking the log, once for each claim | 315 |
| Waiting for the rows: the first of a claim; later ones, with their 40 ms gap | 120 to 222; 43 to 92, in the last five claims |
| Waiting for the write claim, mostly for the corrector | 106 |
| Checking the store | 16 |
| **Staging** | 930 |
| Signing and uploading the cached files, and their head | 76 |
| The commit and its confirmation | 18 |

Staging is now three quarters of a hand-off, and three times its roofline. It took about 650 ms at best for 600,000 rows. We did not find out whether PostgreSQL's log or the cores bound it.
A hand-off of 7.5 million rows on to files took 4.2 s, and neither that nor collection held the rate back.

**Each change's own gain was not measured, and neither was the whole on 32 cores.** The run with all three switched off met a busy machine and did not end in its time.

The default route was not timed either. With these commits, seed 24 of the simulation reported a doubled row, in a reading of whole files that ignored patches' holes.
It passes once that reading masks them, as a front does.
