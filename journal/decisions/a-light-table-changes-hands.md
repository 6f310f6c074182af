# A table that is not heavy changes hands

Date: 2027-01-08. Area: workers. Status: open.

> **Question.** Why does a killed pool hide events for 14 s at 10,000 a second, and for over a minute on starved cores? The target is 3 s.
> **Choice.** Neither of two designs is in use, since neither showed a gain. They are the commits 1b475544 and 3055c170.
> **Deciding number.** On 8 quiet cores, events were hidden for 18.0 s before the first, and for 26.9 and 26.5 s with it.

## The causes

1. The pool's claim and the publisher's last 10 s, unless the log is heavy.
2. A successor **joins the log** before it publishes. On Kafka that starts clients, and then reads the holds and the roster several times, each with several requests in turn.
   On crowded cores, 13 thread dumps over the 21 s after a takeover all found the publisher still in that first step, having computed for 0.6 s. The first 7 s went to loading classes and starting a client.
3. The benchmark starts two more loops of queries for each hidden second, which take the cores that those requests need. On two cores, events were 17 s late before the kill, and 80 s after it.

## The designs

The first claims any table that gets events for 1.5 s, and for longer while the pool is delayed. It publishes the first records without segments. It also bounds the rest of the publishers' queue after a long round,
keeps one backlog from making a log heavy, and takes free tables during a listing. The second adds a warm-up for a pool that has no work.

Each row is `bench-queries tidewater --events 10000 --inserts 500 --corrections 10 --load-tables 100 --pools 2 --fault kill-pool --warm-up 20 --seconds 24`. No report that we read had a wrong answer.

| Build | Cores | The table was taken after, s | The oldest unpublished event, s | Hidden from SQL, s |
|---|---|--:|--:|--:|
| ba963e03 | 8 quiet | 3.2 | 16.6 | 18.0 |
| The first | 8 quiet | 2.4; 1.5 | 16.9; 16.0 | 26.9; 26.5 |
| The second | 8 crowded | 2.5; 2.2 | 11.7; 13.4 | 27.9; 30.8 |
| The second | 16 crowded | 1.7 | 20.7 | 38.9 |
| ba963e03, with `--probes 0` | 8 crowded | 3.7 | 14.3 or more | |
| The second, with `--probes 0` | 8 crowded | 2.0 | 9.6 | |

**I took the claim for the whole cause, and then the cold JVM. Both guesses were wrong.** The old build also took the table within 4 s here, probably because a backlog had made it seem heavy.
With the new builds a second stall follows the first publish. The publisher then takes a briefer claim, and each claim joins the log again, which is probably why. No run of the second design had quiet cores.

Next, a publisher could keep its join across its own claims, and a join could read the holds once. Both touch the guard against trimming, so they need its tests.
