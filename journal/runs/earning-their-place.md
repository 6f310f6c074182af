# Which optimizations earn their place

Date: 2027-01-05. Area: catalog. Status: past.

**Question.** Five optimizations each cost code, timers or guesses about the JVM. Which of them gains a tenth on a figure that we report?

**Choice.** Holding entries back and `OldPages` are removed. Reads without a leader, class preloading and thread pinning stay.

**Deciding number.** The Fleet's cut p99 was 14.1 to 17.4 ms with holding back, and 12.3 to 13.2 ms without it.

**Status.** In force. It overrules [holding-back.md](../decisions/holding-back.md), and the pages in [what-a-pause-is-made-of.md](what-a-pause-is-made-of.md).

## The problem

Each optimization had been measured once, against the code of its own day. Later changes may have made it needless: quick elections came after reads without a
leader, for example. An independent review advised deleting four of the five.

## The method

`ba7d867` has a switch for each, such as `--node-jvm-option=-Dfedcat.without.holding=true`. We applied it to `85a4b42`, and ran the variants in turn, three times each,
on a machine of 32 cores that ran nothing else. No answer was wrong and no cut failed. Times are in milliseconds, and † marks a void run, in which the machine's host stalled.

`tidewater-failover.json` kills, freezes and cuts off the leader, and kills a follower, within a minute.

| Without | Cut p99 | Cut p99.9 | Longest time with no commit |
|---|---|---|---|
| nothing | 6.4 / 5.3 / 5.1 | 44 / 43 / 44 | 162 / 180 / 154 |
| holding entries back | 5.2 / 5.9 / 5.5 | 69 / 181 / 67 | 200 / 238 / 235 |
| reads without a leader | **18.3 / 7.5 / 10.9** | 209 / 145 / 165 | 265 / 192 / 226 |
| `OldPages` | 5.0 / 5.5 / 5.8 | 40 / 56 / 66 | 198 / 143 / 263 |
| class preloading | 7.1 / 5.7 / 5.3 | **175 / 80 / 72** | **281 / 297 / 264** |
| thread pinning | 5.3 / 8.8 / 87† | 44 / 127 / 293† | 197 / 244 / 278† |

The second workload is the Fleet's tables and writers with half its readers, on three nodes of 4 cores, for 40 s.

| Without | Cut p50 | Cut p99 | Cut p99.9 | Commit p99 |
|---|---|---|---|---|
| nothing | 2.4 / 2.0 / 2.1 | 17.4 / 14.4 / 14.1 | 34 / 30 / 26 | 45 / 37 / 39 |
| holding entries back | 2.1 / 2.2 / 2.4 | 12.3 / 13.2 / 13.2 | 23 / 25 / 25 | 33 / 35 / 38 |
| `OldPages` | 2.5 / 1.9 / 2.0 | 17.3 / 13.8 / 14.4 | 31 / 28 / 28 | 51 / 37 / 50 |

## The verdicts

- **Holding entries back is removed** (`9435231`). It moved no p99 in its favour. The failover p99.9 was worse without it in all three runs, each time because cuts stopped for longer when the
  leader was killed. We know of no way in which holding could shorten that, and single faults vary as much in the other rows, but we have not ruled it out.
- **`OldPages` is removed** (`c62c8f0`). Its gain had been measured on a busy host, where first touches of memory were dear. On such a machine, use `-XX:+AlwaysPreTouch`.
- **Reads without a leader stay.** The p99 doubles without them. The review had guessed that quick elections made them needless, and so had we.
- **Thread pinning stays.** It raised [the capacity of two cores](speed-at-7ca8048.md#capacity-and-commits) by 39, 40 and 0% in three rounds. At Tidewater's rate the nodes are too idle to pin.
- **Class preloading stays.** It hardly moves the p99, but it shortens the longest gap in commits by 40%, and about halves the p99.9.

## Why removing the hold is safe

The leader used to reveal an entry at some moment between applying it and acknowledging its commits, and any such moment was safe. It now always takes the first of them, as it
always did when no follower was busy. The rule that matters is unchanged: a node serves exactly the entry that its round confirmed, even if it has applied later entries. A follower can still
apply an entry before the leader does.

The tests that relied on a held entry now stop the leader from applying instead: `RevealedEntriesTest`, and a scene of `ReadRoundsTest`. Torture still reports the planted bug
`unrevealed-entry`, in which a node serves what it has applied. An independent review broke the code on purpose, and found both tests as strict as before.
