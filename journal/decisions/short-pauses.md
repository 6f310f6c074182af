# Short pauses

Date: 2027-01-05. Area: catalog. Status: decided.

All figures are measured, on machines of 32 cores that ran nothing else, with windows of 8 to 15 s. Their hosts had other tenants, and
equal settings differed by up to a half. So the second sweep ran its variants in the order A B C C B A.

## The problem

Wherever there were thousands of commits a second, the p99 of a cut was 10 to 17 ms, and so was a pause of the collector. G1's log
showed nine tenths of a pause to be copying. What a commit makes is state, so it survives, and no size of the young generation
changes how much is copied in all. But it does change the size of the pieces. Once a node stands still for over 1% of the time, the
p99 is about one pause, however many there are.

## Options

The first sweep, one run each. † marks a void run. All but the first column also have huge pages.

| | As it was: 10 ms, at most 192 MiB | Huge pages | Young generation of 48 MiB | Of 16 MiB | 3 ms, from 20 to 192 MiB |
|---|---|---|---|---|---|
| `aligned-tables`, cut p99 in ms | 34† | 18 | 13 | 67 | 9.9 |
| `quiet-beside-abusers` | 9.9 | 5.8 | 8.3 | 7.2 | 7.2 |
| Tidewater | 1.9 | 2.7 | 2.8 | 2.8 | 1.5 |
| 160,000 cuts/s on 2 cores | 26 | 20 | 31 | 26 | 21 |
| Hand-offs a second | 43,315 | 45,592 | 44,010 | 28,173 | 34,865† |
| Their largest node, MiB | 790 | 928 | 848 | 2,665 | 2,213 |

Below 48 MiB, requests that are still under way get promoted, memory triples, and hand-offs fall by a fifth or more. So the second sweep tried a
short target with that floor. A node with few commits meets the target at 192 MiB, and stays there.

| | As it was | Huge pages | **Huge pages; 4 ms, from 48 to 192 MiB** |
|---|---|---|---|
| `aligned-tables`, cut p99 in ms | 12.8 / 8.8 | 15.7 / 7.9 | 8.2 / 7.2 |
| `churn` | 15.6 | 15.9 | 4.5 |
| Tidewater | 1.3 / 1.5 | 1.4 / 1.4 | 1.4 / 1.4 |
| 140,000 cuts/s on 2 cores | 11 / 14 | 18 / 11 | 16 / 10 |
| Hand-offs a second | 48,351 / 52,946 | 52,560 / 52,811 | 51,431 / 43,873 |
| Cut p99 beside them | 35 / 19 | 24 / 16 | 15 / 18 |
| Tidewater's largest node, MiB | 306 / 302 | 327 / 331 | 402 / 410 |

We took the last column. It costs 100 MiB, and perhaps a tenth of the highest rate of hand-offs, which already misses its target. Cuts are the
main job. The gain of huge pages alone is within the noise; we kept them because the short target was never measured without them.

## What it cost a large catalog

Neither sweep had a large catalog under more commits than it can take. The release's runs did: at the Fleet's peak the leader
[stood still for 17% of the time](../runs/larger-runs.md#what-limited-it), where it had been 5%. So we compared the two settings at `7756620`, in the order A B B A.
The load was `fleet-peak.json` with 2,000 clients and 30,000 cuts a second, for 15 s after 20, which overloads three nodes of 4 cores.

| | The default | `-XX:MaxGCPauseMillis=10 -XX:NewSize=192m` |
|---|---|---|
| Commits a second, of 50,000 | 9,594 / 4,744 | 16,147 / 26,471 |
| Cut p99, ms | 203 / 131 | 131 / 92 |
| Time in pauses, for the worst node | 22% / 25% | 13% / 14% |
| Largest node, MiB | 4,684 / 4,254 | 3,074 / 3,097 |

So short pauses are the wrong choice there. We take it that the backlog outlives a small young generation, and is promoted. The default stays, since all of
the release's checks ran with it and it wins on the smaller catalogs. A node that chose by its own load might have both,
and [later it did](../runs/what-a-pause-is-made-of.md).

## Why hand-offs stay below 1.5 times ZooKeeper

The leader's two cores are the limit. Its threads wait for a core for about as long as they run, while the generator's are 80% idle. The profile is flat:

| Part of the leader's time, on a shared machine | |
|---|---|
| 28% | event loops: decoding, queueing, encoding the outcome, sockets. Nothing in them is over 4% |
| 23% | applying, at three times what `CommitCost` shows. We take the difference to be cache misses |
| 10% | the collector |
| 9% | the peer loop |
| 8% | the compiler, still at work after 20 s |
| 11% | the log: checksums, writing, syncing, replicating |
| 5% | snapshots, and the collector's questions about retention. Both grow with the history, so a longer run is slower |

A hand-off checks a claim, moves a bound, lists a manifest, and writes its history and its outcome; a sixteenth of a fold comes with each. We stopped replies from
holding a whole catalog each, and versions from copying a list (`3d49c14`). That made no difference that these runs can show.

## Wrong guesses

- That pinning, holding entries back or the throttle had lost the hand-offs. The throttle is 2% of the profile, and nothing is held back at 500 cuts a second. It does
  take the first 10 s of the warm-up, so the compiler starts late. We never showed where the earlier, void, 64,000 to 70,000 went.
- That a young generation small enough for the processor's cache would speed everything up. It was the worst setting.
