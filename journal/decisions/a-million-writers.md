# Why a million writers stalled

Date: 2027-01-08. Area: catalog. Status: in use. The targets of 150,000 commits a second and of 2 kB are missed.

## The problem

`million-writers.json` [saved 58,000 commits a second](../runs/a-killed-pool-and-a-survey.md#the-catalog), a write waited 32 s, and 308 commits were refused. There was no profile.
Making a million tables takes minutes, so most runs here use **the short form**: the last group has 99,800 tables that publish every 6.6 s. Its rates are the same.

## The refusals are no bug

The benchmark fails on any refusal that racing writers could not rightly get, and that run had none. Its report is lost. A stalled run of the short form had 286 in ten seconds:

| Refusal | Count | Why |
|---|--:|---|
| `schema_changed` | 174 | An alter overtook a correction that waited. |
| `row_left`, `row_sealed`, `range_corrected` | 46, 16, 38 | Corrections and hand-offs race by design. |
| `claim_ended` | 12 | A mover's claim of 10 s lapsed during the stall. |

At a quarter of the load, which was sustained, there were 3 in twelve seconds. So they are an effect of waiting.

## The stall had three causes

1. **The generator's heap** was sized for readers alone. On 32 cores of an EPYC its collector took 3.8 of its 8 cores, and its loops waited for 4.3 more, while the nodes used 2.7 to 3.8 of their 8.
2. **Refusals fed on themselves.** The clients' windows hold some 50,000 writes, and the leader's queue held 15,000. Up to half of all requests were answered `overloaded`, after they had been parsed.
   Each then went to a follower, which forwarded it to the same queue, and the first that got through moved all of that client's writes there for ten seconds. Forwarding took the leader half a core on one thread.
3. **The apply thread** took 8 to 10 µs for each commit, with claims and renewals. The target leaves 6.7, less the collector's pauses. The floor is 2.4.

## Each change

| Change | Its own gain | Measured by |
|---|---|---|
| A write stays with a full node, and tries it up to eight times | Followers took 63 or 64 requests for 80 writes, and now under 40 | `WriteRoutingLongIT`, three runs each |
| Prefetching for 24 commits at a time, and not for the entry | 5.77, 5.65 and 4.52 µs fell to 5.15, 4.83 and 4.10 | The replay below |
| Creating a table without streams or patterns for fresh fields | 200,000 tables with claims in 21 s, against 27.5 | `FleetCost`, one run |
| History's charges stay unread until the tick; fewer reads in a publish | Within the noise: a mean of 5.8 µs against 5.9. The profile had promised a twelfth | `FleetCost 200000`, side by side |
| The outcomes' index holds hashes, and is built on demand | Within the noise: 5.9 against 6.1 | The same |
| A busy follower parses ahead; a leader builds its next entry on another thread | Parsing was 17% of a follower's apply thread. Not measured alone | |
| The queue holds 87,000 writes in a heap of 24 GiB | Not measured alone | |
| The generator has heap for its writers, shares timers, and gives a busy group more threads | Its collector fell from 3.8 cores to 1.4, on another machine | |

**The replay** applies 600,000 commands of a real Estate log to its snapshot, and takes the variants in turn from entry to entry in one JVM. It tells 2% apart on a host whose load made whole runs differ by half.
Without prefetching it took 6.06, 5.79 and 4.87 µs; with 8 at a time 5.24, 5.09 and 4.23; with 64, 5.18, 4.92 and 4.11.

## Together

The short form on **one voter** of 8 cores with a heap of 24 GiB, beside a generator of 8, on a shared Xeon with JDK 17 and a profiler. Each is a single window of 10 s, and void, since the generator sent 4 to 10 ms late. No answer was wrong.

| | Commits a second | The longest write, s | `overloaded` | Paused |
|---|--:|--:|--:|--:|
| Without the shorter prefetch, the longer queue, and the generator's timers and threads | 85,000 | 31 | 731,000 | 12% |
| With them | 108,000 | 26 | 204,000 | 13% |
| Also `-XX:GCPauseIntervalMillis=2000 -Xms10g`, and a warm-up of 40 s in place of 20 | 134,000 | 2.7 | 0 | 5% |

The apply thread was running, waiting for a core or paused nearly all the time in each. The longer interval makes pauses of 110 ms, so it is no default for nodes that serve cuts.

**The whole million still stalls.** One run of ea55b16f on a quiet EPYC had three voters of 8 cores, those two options, backups and a profiler. Its window of 30 s followed the usual 30 s of warm-up.
It saved 71,300 commits a second, a write waited 61 s, and 1.16 million were answered `overloaded`. Of 1,394 refusals, 646 were movers' claims that had lapsed. No answer was wrong.
The apply threads ran for 76 to 81% of the time, and the generator's loops waited for 8.5 cores beside a collector that took 2.4. Throughout that window the writers were still taking their first claims,
which with first publishes unpack a table each, and made 22% of the leader's applying. Why renewals came late, although they have a line of their own, is not known.

`commits.json` on nodes of 2 cores of the shared Xeon, in turn, did not change: 49,461, 48,549 and 30,171 (void) hand-offs a second before, and 49,462, 51,024 and 43,619 after.

## One draft for each entry would not reach 2 kB

We bounded its gain in that replay before building it, by throwaway changes that are wrong but cost nothing.

| Variant | µs, in three passes | Bytes |
|---|--:|--:|
| As it is | 4.85, 4.43, 4.69 | 3,530 |
| The tables' trie is changed in place within an entry | 4.87, 4.42, 4.65 | 3,310 |
| No charges for history at all | 4.68, 4.43, 4.63 | 3,270 |
| No outcomes at all | 4.23, 3.85, 4.04 | 2,960 |
| All three | 4.01, 3.58, 3.93 | 2,460 |

A real draft must still look up and store each outcome, so it would gain well under a tenth. What is left is the tables' own values and waiting for memory.
The next factor must come from deciding different tables' publishes on several threads.

## Wrong guesses

- We thought that look-ups stalled on the branches that the commit before had just copied. Changing them in place gained nothing.
- More inlining gave 5.3 µs against 5.8 in one run of `FleetCost`, but a slower first round. Further prefetching of allocations showed no gain.
- We suspected names whose hashes collide. Of the workload's 200,000, under 1% do.
- Our first run of the whole million, with a warm-up of 65 s, met a starved host and our own time limit, and gave no profile.
