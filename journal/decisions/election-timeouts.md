# The library's timers defer to the failure detector

Date: 2027-01-08. Area: catalog. Status: in use.

It fixes D11 (starved voters elect again and again) and [N183](../bugs/catalog/distant-voters-elect-for-ever.md) (so do distant ones).

## The problem

With default settings, three voters that were stopped for up to 600 ms at a time went through about 20 terms in 20 s. So did three idle voters 150 ms apart, which saved none of 17 commits.

Two things judged a leader. `LeaderFailureDetector` counts unanswered looks, so it does not hold its own pauses against the leader, and it needs a majority. The library's timers go by the wall clock, alone, with the same 300 ms:

- A follower that woke from a pause found its leader "silent", and another that had just woken agreed.
- A leader stepped down unless a majority had answered a request that was sent within 270 ms. With one heartbeat in flight, that takes two round trips.
- A heartbeat was given up after 150 ms, so at round trips of 150 ms no heartbeat was ever answered in time.

## Options

The first two rows are from an earlier trial, with three seeds each.

| Option | New terms: starved; 150 ms apart | Verdict |
|---|---|---|
| The library's timeout eight times as long | 1, 0, 0; 0 | A leader that answers looks but cannot send was replaced after 3.2 s, against 0.45. |
| That, and followers doubt a leader that sends nothing | 0, 0, 0; 0 | The library uses that one number for everything. By its source, a first election, a split vote and a failed hand-over would each cost 2.4 s. |
| **Each of the library's timeouts by itself** | see below | Built, as `ElectionTimeouts`. |

The library reads its options anew at each use, which makes the third possible without changing it.

| Wait | Was | Is |
|---|---|---|
| A follower's, for a leader that its detector trusts | the timeout | 2 s more |
| A follower's otherwise, a candidate's for votes, a leader's for a hand-over | the timeout | the timeout, and allowances |
| A leader's, for silent followers | 0.9 timeouts | 2 s more, unless its disk has stalled |
| For the reply to a heartbeat or a request for a vote | a half or a whole timeout | at least 1 s, as for our own calls |

The allowances are for slow disks, as before; four round trips, if the farthest voter is over 10 ms away; and what the detector has learnt of recent pauses.
A voter's distance is the shortest of its last ten answers to the health check, so a queue or a pause is not taken for distance.
We add 2 s and do not multiply, because the length of a pause has nothing to do with the setting.

Three more rules go with that.

- A follower doubts a leader that has answered a timeout's worth of looks without sending an append. Otherwise the 2 s would delay that failover.
- A leader grants no pre-vote. The library's does once its followers' answers are a timeout old, which at these distances is always.
- The detector used to ignore a pause of over one timeout, as a fault. It now counts one of up to three timeouts as one timeout. A crowded machine deals just such pauses.

A write makes four round trips, and its node gave up after 1.6 s. It now waits four round trips more, up to 1.2 s, and only while a majority answers the health check.
The cap keeps it below the 3 s after which clients take a node for dead. The condition keeps promise 5.2. A read replica measures no distance, and still gives up after 1.6 s; the retry then gets the outcome.

## Why it is safe

No message, stored byte or rule of voting has changed. Only these have: when a node starts an election, when a leader steps down by itself, whether a pre-vote is granted, and how long a reply is awaited.

1. Raft's safety holds under any timing, and a pre-vote promises nothing. The simulation has no clock: it lets any voter stand, and any leader stay, at any step. So every schedule that these timers can produce is one that it already explores.
2. A deposed leader may now believe for 2 s longer that it leads. Nothing rests on that belief. Each read is confirmed by a majority's terms after it arrived. Each write passes the same barrier before it leaves its node, and is revealed only once a majority has stored and applied it.
   A frozen leader could always believe it for ever. `RoundTrips.majorityAnswers` is up to 500 ms stale, so it may only lengthen a wait. The planted bug `reads-by-lease` uses it to confirm reads.
3. The catalog clock cannot run fast under such a leader, since its stamps stop at a fixed distance from the last revealed one.
4. A late reply to a heartbeat or a vote is checked against the term by the library, as one that came after 149 ms was.
5. A change of voters used the library's list of live voters, which is now up to 2 s older. But it also asks each of them whether it stores this leader's entries, and a dead one fails that.

For progress: a voter that is not fit to lead, or knows of no leader, trusts nobody, and so has the short timeout. Any other gives up on a silent leader after the 2 s, whatever its detector says.
A leader that refuses pre-votes has heard from a majority in the last 2.3 s; a majority without it does not need its pre-vote.

Beside voters of `3e28f9b0`, those keep their short timers, and may cause the elections that they always did.

## Results

`NeedlessElectionsLongIT`, once on each build, on seven cores of a busy machine. Each figure is the new terms in about 20 s.

| | `3e28f9b0` | Now |
|---|---|---|
| Starved: three voters; five | 22; 20 | 0; 0 |
| 150 ms apart: three; five | 25; 25 | 0; 0, and every commit was saved at its first try |
| 400 ms apart: three | 29 | 1, and every commit was saved at its first try |
| Links that stall as after a lost packet: three; five | 4; 0 | 0; 0 |
| The leader is killed, 150 ms apart: three; five | no leader to kill | 1; 1 |

Packet loss is played by the proxies, which hold a link up for TCP's 200 or 600 ms, since this kernel has no `netem`. We did not find out what caused the one election at 400 ms; the test moves the voters that far apart in an instant.

`ElectionsTest` has split votes and a leader that cannot send, each among three voters and five. The simulation of the nodes passes unchanged.
Torture reported the planted bug `reads-by-lease`, under 3.3, 5.1 and 7.2.

**A surprise.** `LeaderlessReadsTest` failed while it cleaned up. Its cut-off leader used to have stepped down by then. Now it still led, tried to hand over, and a call on the closed network threw. Such a call now fails as any other does.
