# Tidewater at c1699c64, against 16e4f065

Date: 2027-01-08. Area: queries. Status: past.

One VM with 32 cores of an AMD EPYC and JDK 17 ran both in turn, old first, under the new harness: `bench-queries tidewater --warm-up 30 --seconds 30 --queries 5 --no-yardstick`. No answer was wrong.

| | Old 1 | New 1 | Old 2 | New 2 | Old 3 | New 3 |
|---|--:|--:|--:|--:|--:|--:|
| The cores waited for the host's, s | 13 | 2 | 31 | 2 | 4 | 1 |
| `loadTable`, p99 ms | 2,092 | 34 | 35 | 32 | 32 | 30 |
| Freshness, the longest of 60, ms | 2,470 | 624 | 1,363 | 580 | 1,033 | 465 |
| The oldest unpublished event, median ms | 701 | 316 | 591 | 309 | 552 | 295 |
| The five queries' medians, ms | 35-107 | 31-83 | 39-105 | 35-90 | 42-89 | 28-78 |
| Their p95, ms | 1,311-1,630 | 57-133 | 83-244 | 57-115 | 52-129 | 40-105 |
| The pool and the front, s a million events | 9.7 | 7.4 | 7.9 | 6.4 | 6.6 | 5.6 |
| The SQL server, the same | 12.6 | 6.8 | 10.4 | 5.5 | 8.3 | 5.0 |
| Its memory at the end, MiB | 5,279 | 1,306 | 4,713 | 1,345 | 4,190 | 1,426 |

Both builds got quicker from run to run, and the old one waited more for the host, so the order flatters the new one. Old 1 had late producers.

## A killed pool: not settled

A second VM had a starved host, with waits of 563 and 311 s. There `--pools 2 --fault kill-pool` at the full rate gave no report within our 105 s.
Two runs at 10,000 events a second, side by side, hid new events for **28.5 s**, and for 11.6 s with bursts and statements. No answer was wrong. A table that is not heavy changes hands only after 10 s,
which explains the second. We did not run the old build there, so we do not know whether the first is the host's doing or a regression.

A third VM was quiet. At 10,000 events a second, new events were hidden for 14.1 s, and all was well again 15 s after the kill. At the full rate there was again no report within 112 s.
On four cores of a busy machine the small run hid events for 34.8 s, and the old build gave no report. So on starved cores a regression is not excluded.

At the full rate our limits had probably just been too tight. Alone on 32 cores, with `--warm-up 40`, one run took about 110 s. No event waited over **2.1 s** to be published, and the probes saw 1.1 s.
From 15 s after the kill, the p99 was 434 ms for freshness and 58 ms for `loadTable`.
